package security

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
)

// The prefixes of the line with the second accepted secret of a rotation.
const (
	nextPrefix     = "next:"
	previousPrefix = "previous:"
)

// LoadSecret reads a file with 64 hexadecimal digits on each line: the current secret, then any
// retired ones. During a rotation, one further line starts with "next:" or "previous:".
func LoadSecret(path string) (Secret, error) {
	content, err := codec.ReadTextFile(path)
	if err != nil {
		return Secret{}, fmt.Errorf("read secret file: %w", err)
	}
	var secret Secret
	for index, line := range strings.Fields(string(content)) {
		prefixLength := strings.IndexByte(line, ':') + 1
		key, err := hex.DecodeString(line[prefixLength:])
		if err != nil || len(key) != 32 || [32]byte(key) == [32]byte{} {
			return Secret{}, fmt.Errorf("secret file %s: entry %d is not 64 random hexadecimal digits; create the file with `tombline init`", path, index+1)
		}
		switch prefix, mayRotate := line[:prefixLength], index > 0 && !secret.isRotating(); {
		case prefix == "" && index == 0:
			secret.key = [32]byte(key)
		case prefix == "":
			secret.retiredKeys = append(secret.retiredKeys, [32]byte(key))
		case prefix == nextPrefix && mayRotate:
			secret.nextKey = [32]byte(key)
		case prefix == previousPrefix && mayRotate:
			secret.previousKey = [32]byte(key)
		default:
			return Secret{}, fmt.Errorf("secret file %s: entry %d has a prefix, expected %q or %q on at most one entry after the first", path, index+1, nextPrefix, previousPrefix)
		}
	}
	if secret.key == [32]byte{} {
		return Secret{}, fmt.Errorf("secret file %s is empty; create it with `tombline init`", path)
	}
	return secret, nil
}

// WriteFile durably creates a file with mode 0600 that LoadSecret reads. It
// fails if path exists, because a lost secret cannot be recovered.
func (s Secret) WriteFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("create secret file: %w", err)
	}
	var content []byte
	appendLine := func(prefix string, key [32]byte) {
		if key != [32]byte{} {
			content = append(hex.AppendEncode(append(content, prefix...), key[:]), '\n')
		}
	}
	appendLine("", s.key)
	appendLine(nextPrefix, s.nextKey)
	appendLine(previousPrefix, s.previousKey)
	for _, key := range s.retiredKeys {
		appendLine("", key)
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(fmt.Errorf("write secret file: %w", err), os.Remove(path))
	}
	return platform.SyncDirectory(vfs.Default, filepath.Dir(path))
}

// ReplaceFile is WriteFile, but atomically replaces the file at path or the target of a symbolic link there.
func (s Secret) ReplaceFile(path string) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return fmt.Errorf("replace secret file: %w", err)
	}
	temporaryPath := fmt.Sprintf("%s.%016x%s", path, platform.RandomUint64(), platform.TemporarySuffix)
	if err := s.WriteFile(temporaryPath); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return errors.Join(fmt.Errorf("replace secret file: %w", err), os.Remove(temporaryPath))
	}
	return platform.SyncDirectory(vfs.Default, filepath.Dir(path))
}
