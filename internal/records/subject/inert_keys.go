package subject

// inertKeys is a two-way associative cache of attribute keys that, outside a map, neither match a spelling nor hold a subject.
type inertKeys [128][2]inertKey

// inertKey fills a cache line. The zero value holds the empty key.
type inertKey struct {
	length uint8
	text   [63]byte
}

func (k *inertKey) equalsKey(key []byte) bool { return string(k.text[:k.length]) == string(key) }

func (k *inertKeys) locateKey(key []byte) *[2]inertKey {
	if len(key) == 0 {
		return &k[0]
	}
	sample := uint32(len(key)) | uint32(key[0])<<8 | uint32(key[len(key)/2])<<16 | uint32(key[len(key)-1])<<24
	return &k[(sample^sample>>13)*0x9e3779b1>>25]
}

func (k *inertKeys) containsKey(key []byte) bool {
	ways := k.locateKey(key)
	return ways[0].equalsKey(key) || ways[1].equalsKey(key)
}

func (k *inertKeys) addKey(key []byte) {
	if ways := k.locateKey(key); len(key) <= len(ways[0].text) {
		ways[1] = ways[0]
		ways[0].length = uint8(copy(ways[0].text[:], key))
	}
}
