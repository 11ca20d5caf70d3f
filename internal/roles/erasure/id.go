package erasure

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

const (
	idPrefix     = "er-"
	idCheckBytes = 4
)

// idCodec converts between a sequence and an ID such as "er-17-3fa9c1d2". The
// keyed suffix keeps a mistyped ID, or one of another cluster, from reporting
// some other erasure as completed.
type idCodec struct{ cipher cipher.Block }

func newIDCodec(key [32]byte) *idCodec {
	block, _ := aes.NewCipher(key[:]) // 32 bytes is a valid key length.
	return &idCodec{cipher: block}
}

func (c *idCodec) format(sequence logpos.Sequence) string {
	check := make([]byte, aes.BlockSize)
	binary.BigEndian.PutUint64(check, uint64(sequence))
	c.cipher.Encrypt(check, check)
	return idPrefix + strconv.FormatUint(uint64(sequence), 10) + "-" + hex.EncodeToString(check[:idCheckBytes])
}

// parse returns status.NotFound for anything but an output of format.
func (c *idCodec) parse(id string) (logpos.Sequence, error) {
	digits, _, _ := strings.Cut(strings.TrimPrefix(id, idPrefix), "-")
	sequence, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || c.format(logpos.Sequence(sequence)) != id {
		return 0, ledger.NewNotFoundError()
	}
	return logpos.Sequence(sequence), nil
}
