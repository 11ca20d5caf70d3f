package client

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	downloadConcurrency = 4
	exportPollInterval  = 200 * time.Millisecond
	// defaultOutageTimeout is the default of DownloadOptions.OutageTimeout.
	defaultOutageTimeout = 2 * time.Minute
	// incompleteSuffix ends the name of a part file until its checksum is verified.
	incompleteSuffix = ".incomplete"
)

// ErrExportEnded is wrapped by the error for an export that is failed or expired.
var ErrExportEnded = errors.New("the export has ended")

// ErrOtherExport is wrapped by the error for a directory that holds a part of another export.
var ErrOtherExport = errors.New("the directory holds another export")

// partFilePattern matches the results of GetPartFileName, also with incompleteSuffix. Its group is the export ID.
var partFilePattern = regexp.MustCompile(`^([0-9a-f]{28})-[0-9a-f]{24}\.(?:parquet|jsonl)(?:\.incomplete)?$`)

var errChecksum = errors.New("the part does not have its size and SHA-256")

// DownloadOptions tunes DownloadExport. The zero value is ready for use.
type DownloadOptions struct {
	// OnStatus receives each status that is read.
	OnStatus func(*Export)
	// OnProgress receives the bytes of the revision that are stored and its
	// size. It is called concurrently.
	OnProgress func(storedBytes, totalBytes int64)
	// OutageTimeout is how long transient errors may last. The default is 2 minutes.
	OutageTimeout time.Duration
}

// GetPartFileName returns the name under which DownloadExport stores part.
func GetPartFileName(export *Export, part ExportPart) string {
	return export.ID + "-" + path.Base(part.URL) + GetFileSuffix(export.Format)
}

// GetWithdrawnFileName returns the name under which DownloadExport had stored download.
func GetWithdrawnFileName(export *Export, download WithdrawnDownload) string {
	return export.ID + "-" + download.FileName
}

// CheckExportDirectory returns ErrOtherExport if directory holds a part of an export other than id, which
// may be empty. A reader of both would get records twice, and those that were erased between the two.
func CheckExportDirectory(directory, id string) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if match := partFilePattern.FindStringSubmatch(entry.Name()); match != nil && match[1] != id {
			return fmt.Errorf("%w: %s has parts of export %s; delete them, or choose another directory", ErrOtherExport, directory, match[1])
		}
	}
	return err
}

// DownloadExport waits for export id and stores its parts in directory. It
// returns a revision whose parts are all verified and that was still current
// after the last of them arrived. It keeps the parts that directory has, resumes
// incomplete ones, and deletes the files of this export that were withdrawn, also
// once it has ended. It refuses a directory with parts of another export.
func (c *Client) DownloadExport(ctx context.Context, id, directory string, options DownloadOptions) (*Export, error) {
	if options.OutageTimeout == 0 {
		options.OutageTimeout = defaultOutageTimeout
	}
	d := &downloader{client: c, directory: directory, options: options, isVerified: map[string]bool{}}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lastSuccess, hasResponded := time.Now(), false
	for {
		export, err := c.GetExport(ctx, id)
		// A 503 also shows that the URL is right, as while the holder is paused.
		hasResponded = hasResponded || err == nil || HasStatus(err, http.StatusServiceUnavailable)
		if err == nil {
			if options.OnStatus != nil {
				options.OnStatus(export)
			}
			if err := d.removeWithdrawnParts(export); err != nil {
				return nil, err
			}
			if export.State == ExportFailed || export.State == ExportExpired {
				return export, fmt.Errorf("%w: export %s is %s: %s", ErrExportEnded, export.ID, export.State, export.Reason)
			}
			if err := CheckExportDirectory(directory, export.ID); err != nil {
				return nil, err
			}
		}
		if err == nil && export.State == ExportReady {
			var isComplete bool
			if isComplete, err = d.storeRevision(ctx, export); isComplete {
				return export, nil
			}
		}
		_, isFileError := errors.AsType[*os.PathError](err)
		if d.hasProgress.Swap(false) || err == nil || HasStatus(err, http.StatusGone) {
			lastSuccess = time.Now()
		} else if !hasResponded || isFileError || !IsTransient(err) || time.Since(lastSuccess) > options.OutageTimeout {
			return nil, err
		}
		if err == nil && export.State == ExportReady {
			continue
		}
		select {
		case <-time.After(exportPollInterval):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

type downloader struct {
	client    *Client
	directory string
	options   DownloadOptions
	// isVerified holds the names of the files whose checksum is right.
	isVerified  map[string]bool
	hasProgress atomic.Bool
}

// storeRevision makes the directory hold the parts of export. isComplete is set
// if it held them before the call, so that the revision is known to be current.
func (d *downloader) storeRevision(ctx context.Context, export *Export) (isComplete bool, err error) {
	var storedBytes atomic.Int64
	addProgress := func(byteCount int64) {
		if stored := storedBytes.Add(byteCount); d.options.OnProgress != nil {
			d.options.OnProgress(stored, export.SizeBytes)
		}
	}
	var group errgroup.Group
	group.SetLimit(downloadConcurrency)
	isComplete = true
	isStored := make([]bool, len(export.Parts))
	for index, part := range export.Parts {
		name := GetPartFileName(export, part)
		if d.isVerified[name] {
			addProgress(part.SizeBytes)
			continue
		}
		isComplete = false
		group.Go(func() error {
			err := d.storePart(ctx, part, filepath.Join(d.directory, name), addProgress)
			if isStored[index] = err == nil; err == nil {
				d.hasProgress.Store(true)
			}
			return err
		})
	}
	err = group.Wait()
	for index, part := range export.Parts {
		if isStored[index] {
			d.isVerified[GetPartFileName(export, part)] = true
		}
	}
	return isComplete, err
}

// removeWithdrawnParts deletes the files that export lists as withdrawn, and all that a ready revision lacks.
func (d *downloader) removeWithdrawnParts(export *Export) error {
	isCurrent, isWithdrawn := map[string]bool{}, map[string]bool{}
	for _, download := range export.WithdrawnDownloads {
		isWithdrawn[GetWithdrawnFileName(export, download)] = true
	}
	for _, part := range export.Parts {
		name := GetPartFileName(export, part)
		if !filepath.IsLocal(name) || filepath.Base(name) != name {
			return &os.PathError{Op: "store part", Path: name, Err: os.ErrInvalid}
		}
		isCurrent[name] = true
	}
	entries, err := os.ReadDir(d.directory)
	for _, entry := range entries {
		name := strings.TrimSuffix(entry.Name(), incompleteSuffix)
		isPart := strings.HasPrefix(name, export.ID+"-") && strings.HasSuffix(name, GetFileSuffix(export.Format))
		if isPart && !isCurrent[name] && (isWithdrawn[name] || export.State == ExportReady) {
			err = errors.Join(err, os.Remove(filepath.Join(d.directory, entry.Name())))
		}
	}
	return err
}

// storePart makes the file at filePath a verified copy of part.
func (d *downloader) storePart(ctx context.Context, part ExportPart, filePath string, addProgress func(int64)) error {
	incompletePath := filePath + incompleteSuffix
	// A file of an earlier run is verified like a download that lacks nothing.
	if err := os.Rename(filePath, incompletePath); err != nil && !errors.Is(err, os.ErrNotExist) {
		return &os.PathError{Op: "rename", Path: filePath, Err: err}
	}
	file, err := os.OpenFile(incompletePath, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	hash := sha256.New()
	verified := io.MultiWriter(hash, progressWriter(addProgress))
	var fetchedBytes int64
	size, err := io.Copy(verified, file)
	if err == nil && size < part.SizeBytes {
		fetchedBytes, err = d.fetchPart(ctx, part, size, io.MultiWriter(file, verified))
		size += fetchedBytes
	}
	if err == nil && (size != part.SizeBytes || hex.EncodeToString(hash.Sum(nil)) != part.SHA256) {
		err = fmt.Errorf("%s: %w", part.URL, errChecksum)
	}
	if errors.Is(err, errChecksum) || HasStatus(err, http.StatusGone) {
		return errors.Join(err, os.Remove(incompletePath))
	}
	// The next attempt resumes after these bytes, so their time was no outage.
	if fetchedBytes > 0 {
		d.hasProgress.Store(true)
	}
	if err == nil {
		err = file.Sync()
	}
	if err != nil {
		return err
	}
	return os.Rename(incompletePath, filePath)
}

// fetchPart copies part, from offset on, to output.
func (d *downloader) fetchPart(ctx context.Context, part ExportPart, offset int64, output io.Writer) (int64, error) {
	request, err := d.client.NewRequest(ctx, http.MethodGet, "/"+strings.TrimPrefix(part.URL, "/"), nil)
	if err != nil {
		return 0, err
	}
	if offset > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	response, err := d.client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	return io.Copy(output, io.LimitReader(response.Body, part.SizeBytes-offset))
}

type progressWriter func(byteCount int64)

func (w progressWriter) Write(data []byte) (int, error) {
	w(int64(len(data)))
	return len(data), nil
}
