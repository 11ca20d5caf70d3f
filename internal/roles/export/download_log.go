package export

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
)

const (
	// downloadNumberPrefix is followed by the ID of a holder.
	downloadNumberPrefix = "xn/"
	loggedDownloadMagic  = "TXD1"
)

// downloadNumber numbers the downloads of parts from Holder. It is committed after the subjects
// of its part, so controllers that have it have those of all downloads through it.
type downloadNumber struct {
	Holder cluster.NodeID `json:"holder"`
	Number uint64         `json:"number"`
}

var (
	getDownloadNumberMethod   = transport.NewMethod[downloadNumber, downloadNumber]("export.catalog.get_download_number")
	raiseDownloadNumberMethod = transport.NewMethod[downloadNumber, struct{}]("export.catalog.raise_download_number")
)

func readDownloadNumber(reader control.Reader, holder cluster.NodeID) (key []byte, stored *downloadNumber, err error) {
	key, stored = []byte(downloadNumberPrefix+holder.String()), &downloadNumber{Holder: holder}
	_, err = control.GetJSON(reader, key, stored)
	return key, stored, err
}

func registerDownloadNumbers(group *control.Group) {
	control.HandleCommand(group, raiseDownloadNumberMethod, func(tx *control.Tx, command *downloadNumber) (*struct{}, error) {
		key, stored, err := readDownloadNumber(tx, command.Holder)
		if err == nil && command.Number > stored.Number {
			err = tx.SetJSON(key, command)
		}
		return &struct{}{}, err
	})
	control.HandleOnLeader(group, getDownloadNumberMethod, func(ctx context.Context, _ cluster.NodeID, request *downloadNumber) (*downloadNumber, error) {
		if err := group.ReadIndex(ctx); err != nil {
			return nil, err
		}
		_, stored, err := readDownloadNumber(group, request.Holder)
		return stored, err
	})
}

// loggedDownload is the download of an export by one caller, with the number of its last part.
type loggedDownload struct {
	client.DownloadedExport
	Number uint64 `json:"number"`
}

// downloadLog keeps a file for each loggedDownload of a holder, for ever, so that receipts list
// a download also if recovered controllers have missed it. It holds no subject and no digest.
type downloadLog struct {
	manager *Manager
	// lock guards the fields below, and orders the calls to the catalog.
	lock            platform.Semaphore
	downloadsByName map[string]loggedDownload
	lastNumber      uint64
}

func openDownloadLog(m *Manager) (*downloadLog, error) {
	l, fs := &downloadLog{manager: m, lock: platform.NewSemaphore(1), downloadsByName: map[string]loggedDownload{}}, m.env.FS
	if err := platform.CreateDirectory(fs, m.config.DownloadDirectory); err != nil {
		return nil, err
	}
	names, err := fs.List(m.config.DownloadDirectory)
	for _, name := range names {
		if strings.HasSuffix(name, platform.TemporarySuffix) {
			continue
		}
		data, err := platform.ReadFile(fs, fs.PathJoin(m.config.DownloadDirectory, name))
		if err != nil {
			return nil, err
		}
		var download loggedDownload
		if data, err = codec.DecodeEnvelope(loggedDownloadMagic, data); err == nil {
			err = json.Unmarshal(data, &download)
		}
		if err != nil {
			m.env.Logger.Warn("the record of a download is damaged, so only the controllers know it", "file", name, "error", err)
			continue
		}
		l.downloadsByName[name], l.lastNumber = download, max(l.lastNumber, download.Number)
	}
	return l, err
}

// addDownload makes download durable, whose subjects the ledger has just taken.
func (l *downloadLog) addDownload(ctx context.Context, download client.DownloadedExport) error {
	if err := l.lock.Acquire(ctx); err != nil {
		return err
	}
	defer l.lock.Release()
	if err := l.reportLostDownloadsLocked(ctx); err != nil {
		return err
	}
	if err := l.raiseNumber(ctx, l.lastNumber+1); err != nil {
		return err
	}
	l.lastNumber++
	name, fs := fmt.Sprintf("%s-%016x", download.ExportID, xxh3.HashString(download.Caller)), l.manager.env.FS
	if first, isFound := l.downloadsByName[name]; isFound {
		download = first.DownloadedExport
	}
	l.downloadsByName[name] = loggedDownload{download, l.lastNumber}
	payload, err := json.Marshal(l.downloadsByName[name])
	if err != nil {
		return err
	}
	return platform.WriteFileAtomically(fs, fs.PathJoin(l.manager.config.DownloadDirectory, name), codec.EncodeEnvelope(loggedDownloadMagic, payload))
}

// reportLostDownloads makes all open and later receipts list the downloads that the controllers lack, as unchecked.
func (l *downloadLog) reportLostDownloads(ctx context.Context) error {
	if err := l.lock.Acquire(ctx); err != nil {
		return err
	}
	defer l.lock.Release()
	if len(l.downloadsByName) == 0 {
		return nil
	}
	return l.reportLostDownloadsLocked(ctx)
}

func (l *downloadLog) reportLostDownloadsLocked(ctx context.Context) error {
	config := &l.manager.config
	stored, err := callCatalog(ctx, config.Control, getDownloadNumberMethod, &downloadNumber{Holder: config.Transport.LocalID()})
	if err != nil {
		return err
	}
	if stored.Number >= l.lastNumber {
		l.lastNumber = stored.Number
		return nil
	}
	for _, download := range l.downloadsByName {
		if download.Number > stored.Number {
			if err := config.RecordDownload(ctx, ledger.DownloadReport{Export: download.DownloadedExport, Rules: ledger.UnknownRules}); err != nil {
				return err
			}
		}
	}
	return l.raiseNumber(ctx, l.lastNumber)
}

func (l *downloadLog) raiseNumber(ctx context.Context, number uint64) error {
	config := &l.manager.config
	_, err := callCatalog(ctx, config.Control, raiseDownloadNumberMethod, &downloadNumber{Holder: config.Transport.LocalID(), Number: number})
	return err
}
