package subject

// inertKeys is a direct-mapped cache of attribute keys that, outside a map, neither match a spelling nor hold a subject.
type inertKeys [256]inertKey

// inertKey fills a cache line. The zero value holds the empty key.
type inertKey struct {
	length uint8
	text   [63]byte
}

func (k *inertKeys) locateKey(key []byte) *inertKey {
	if len(key) == 0 {
		return &k[0]
	}
	sample := uint32(len(key)) | uint32(key[0])<<8 | uint32(key[len(key)/2])<<16 | uint32(key[len(key)-1])<<24
	return &k[(sample^sample>>13)*0x9e3779b1>>24]
}

func (k *inertKeys) containsKey(key []byte) bool {
	cached := k.locateKey(key)
	return string(cached.text[:cached.length]) == string(key)
}

func (k *inertKeys) addKey(key []byte) {
	if cached := k.locateKey(key); len(key) <= len(cached.text) {
		cached.length = uint8(copy(cached.text[:], key))
	}
}
