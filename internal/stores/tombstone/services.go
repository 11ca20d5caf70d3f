package tombstone

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"unicode"

	"github.com/dchest/siphash"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	// maxServiceNameCount is twice the services of a large installation. A full cache starts again.
	maxServiceNameCount = 8192
	// A longer name, or one with more word boundaries, is not checked and so never shown.
	maxServiceNameBytes     = 256
	maxServiceBoundaryCount = 48
	// minGluedValueBytes is the shortest value that is looked for inside a word.
	minGluedValueBytes = 8
)

// ServiceID is the keyed digest of a service.name, which can hold a subject and so is never
// stored with a drop count (I10). It is 0 for a record without one.
type ServiceID uint64

// serviceNames holds, in memory only, the names of the services whose records this node has dropped.
type serviceNames struct {
	key0, key1 uint64

	mutex sync.Mutex
	names map[ServiceID]checkedName
}

// checkedName is empty, or holds no subject that is erased through sequence.
type checkedName struct {
	name     string
	sequence logpos.Sequence
}

func (n *serviceNames) initialize(digestKey [32]byte) {
	mac := hmac.New(sha256.New, digestKey[:])
	mac.Write([]byte("tombline service digest v1"))
	key := mac.Sum(nil)
	n.key0, n.key1, n.names = binary.LittleEndian.Uint64(key), binary.LittleEndian.Uint64(key[8:]), map[ServiceID]checkedName{}
}

func (n *serviceNames) get(id ServiceID) (checked checkedName, found bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	checked, found = n.names[id]
	return checked, found
}

// DigestService returns the ID of the service with name.
func (v *View) DigestService(name []byte) ServiceID {
	if len(name) == 0 {
		return 0
	}
	return ServiceID(siphash.Hash(v.set.services.key0, v.set.services.key1, name))
}

// RegisterService is DigestService that lets FindServiceName find name.
func (v *View) RegisterService(name []byte) ServiceID {
	id := v.DigestService(name)
	if _, found := v.set.services.get(id); !found {
		v.storeServiceName(id, string(name))
	}
	return id
}

// FindServiceName returns the registered name of id, or "" if there is none or it may hold an erased subject.
func (v *View) FindServiceName(id ServiceID) string {
	checked, _ := v.set.services.get(id)
	if checked.name == "" || checked.sequence >= v.stamp.Sequence {
		return checked.name
	}
	return v.storeServiceName(id, checked.name)
}

// storeServiceName stores and returns name, or "" if it may hold an erased subject.
func (v *View) storeServiceName(id ServiceID, name string) string {
	if v.mayHoldErasedSubject(name) {
		name = ""
	}
	services := &v.set.services
	services.mutex.Lock()
	defer services.mutex.Unlock()
	if _, found := services.names[id]; !found && len(services.names) >= maxServiceNameCount {
		clear(services.names)
	}
	services.names[id] = checkedName{name, v.stamp.Sequence}
	return name
}

// mayHoldErasedSubject reports whether text matches an erased subject, in any escaping that the matcher reads, or whether some
// consecutive words of it, or a long start or end of them, are erased under any key. Matching needs the key near a short value.
func (v *View) mayHoldErasedSubject(text string) bool {
	var isBoundary [maxServiceNameBytes + 1]bool
	if len(text) > maxServiceNameBytes {
		return true
	}
	boundaryCount, previous := 1, ' '
	for offset, character := range text {
		continuesWord := unicode.IsDigit(previous) && unicode.IsDigit(character) ||
			unicode.IsLetter(previous) && unicode.IsLetter(character) && (!unicode.IsLower(previous) || !unicode.IsUpper(character))
		if isBoundary[offset], previous = !continuesWord, character; !continuesWord {
			boundaryCount++
		}
	}
	if isBoundary[len(text)] = true; boundaryCount > maxServiceBoundaryCount {
		return true
	}
	if sequence, err := v.FindErasure(v.Matcher().AppendSubjects(nil, &record.Row{Signal: record.Logs, Name: []byte(text)})); sequence != 0 || err != nil {
		return true
	}
	rules := v.Matcher().Rules()
	for start := range len(text) {
		for end := start + 1; end <= len(text); end++ {
			isAffixed := isBoundary[start] != isBoundary[end] && end-start >= minGluedValueBytes
			if areWords := isBoundary[start] && isBoundary[end]; !areWords && !isAffixed {
				continue
			}
			for _, rule := range rules.Keys {
				digests, _ := v.Matcher().ListCoveringDigests(rule.Key, text[start:end]) // A blank value has none.
				if sequence, err := v.FindErasure(digests); sequence != 0 || err != nil {
					return true
				}
			}
		}
	}
	return false
}
