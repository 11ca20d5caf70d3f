package membership

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
)

// readIdentity returns the content of the identity file in directory, or else that of its mirror.
// Its error wraps fs.ErrNotExist only if both are missing.
func readIdentity(filesystem vfs.FS, directory string) (*identityContent, error) {
	var firstErr error
	for _, name := range []string{identityFileName, mirrorFileName} {
		path := filesystem.PathJoin(directory, name)
		data, err := platform.ReadFile(filesystem, path)
		if err == nil {
			content, decodeErr := decodeIdentity(data)
			if decodeErr == nil {
				return content, nil
			}
			err = fmt.Errorf("decode %s: %w", path, decodeErr)
		}
		if firstErr == nil || errors.Is(firstErr, fs.ErrNotExist) && !errors.Is(err, fs.ErrNotExist) {
			firstErr = err
		}
	}
	return nil, firstErr
}

// writeIdentityFiles replaces the identity file, which commits data, and then its mirror.
func (i *Identity) writeIdentityFiles(data []byte) error {
	if err := platform.WriteFileAtomically(i.env.FS, i.getPath(identityFileName), data); err != nil {
		return err
	}
	return i.writeMirror(data)
}

// updateWithoutSpace is update. On a full disk it writes the new content over the blocks of the
// mirror, which then becomes the identity file. The wipe that it may record frees the disk.
func (i *Identity) updateWithoutSpace(modify func(*identityContent)) error {
	updateError := i.update(modify)
	if !errors.Is(updateError, syscall.ENOSPC) {
		return updateError
	}
	content := *i.content.Load()
	modify(&content)
	if err := i.storeInMirrorBlocks(&content); err != nil {
		return errors.Join(updateError, err)
	}
	i.content.Store(&content)
	return nil
}

func (i *Identity) storeInMirrorBlocks(content *identityContent) error {
	filesystem, mirrorPath := i.env.FS, i.getPath(mirrorFileName)
	information, err := filesystem.Stat(mirrorPath)
	if err != nil {
		return err
	}
	data, err := encodeIdentity(content)
	if paddingBytes := int(information.Size()) - len(data); err == nil && paddingBytes > 0 {
		data, err = encodePaddedIdentity(content, paddingBytes)
	}
	if err != nil {
		return err
	}
	// Until the rename, the identity file is intact and takes precedence.
	file, err := filesystem.OpenReadWrite(mirrorPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = filesystem.Rename(mirrorPath, i.getPath(identityFileName))
	}
	if err == nil {
		err = platform.SyncDirectory(filesystem, i.directory)
	}
	if err != nil {
		return err
	}
	return i.writeMirror(data)
}

// writeMirror replaces the mirror with data. On a full disk it removes the mirror, which must never be stale.
func (i *Identity) writeMirror(data []byte) error {
	if err := platform.WriteFileAtomically(i.env.FS, i.getPath(mirrorFileName), data); err != nil {
		i.env.Logger.Warn("the identity file has no mirror until its next change or the next start", "error", err)
		return i.removeMirror()
	}
	return nil
}

func (i *Identity) removeMirror() error {
	if err := i.env.FS.Remove(i.getPath(mirrorFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return platform.SyncDirectory(i.env.FS, i.directory)
}

// repairIdentityFiles makes the identity file and its mirror equal. One of them is intact.
func (i *Identity) repairIdentityFiles() error {
	// A file that cannot be read is replaced like a damaged one.
	primary, _ := platform.ReadFile(i.env.FS, i.getPath(identityFileName))
	mirror, _ := platform.ReadFile(i.env.FS, i.getPath(mirrorFileName))
	if bytes.Equal(primary, mirror) {
		return nil
	}
	if _, err := decodeIdentity(primary); err == nil {
		return i.writeMirror(primary)
	}
	if _, err := decodeIdentity(mirror); err != nil {
		return fmt.Errorf("decode %s: %w", mirrorFileName, err)
	}
	// After a failure, as on a full disk, the mirror stays in use.
	err := platform.WriteFileAtomically(i.env.FS, i.getPath(identityFileName), mirror)
	i.env.Logger.Error("the identity file is damaged and is restored from its mirror", "write_error", err)
	return nil
}

// openGeneration opens the generation file. Without an intact one, nothing shows that the
// directory and its logs are current, so it is quarantined like one that was rolled back (I5).
func (i *Identity) openGeneration() (err error) {
	path := i.getPath(generationFileName)
	if i.generation, err = openGenerationFile(i.env, path, i.ID()); !errors.Is(err, errNoIntactSlot) {
		return err
	}
	i.env.Logger.Error("the generation file is lost", "error", err)
	if !i.content.Load().isFresh() {
		if err := i.update(func(content *identityContent) { content.Quarantined = true }); err != nil {
			return err
		}
	}
	if err = createGenerationFile(i.env.FS, path, i.ID()); err == nil {
		i.generation, err = openGenerationFile(i.env, path, i.ID())
	}
	return err
}
