package load

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/workload"
)

// journalEntry is one line of the journal in which a phone process records what
// it has done. It is written without fsync, which outlasts a killed process.
type journalEntry struct {
	Kind       journalEntryKind `json:"kind"`
	Stage      stage            `json:"stage"`
	Rider      workload.Rider   `json:"rider"`
	BatchIndex int              `json:"batch_index"`
	// Signal and EventTime are set for entryBuffered.
	Signal    client.Signal `json:"signal,omitempty"`
	EventTime time.Time     `json:"event_time,omitzero"`
	// Ack is set for entryAcknowledged.
	Ack client.Ack `json:"ack,omitzero"`
}

type journalEntryKind string

const (
	entryBuffered journalEntryKind = "buffered"
	// entryAcknowledged is written for each answer, also to a retry.
	entryAcknowledged journalEntryKind = "acknowledged"
	// entryFinished marks that the phone has nothing left to do in the stage.
	entryFinished journalEntryKind = "finished"
)

func getJournalPath(directory string, processIndex int) string {
	return filepath.Join(directory, fmt.Sprintf("process-%d.jsonl", processIndex))
}

// readJournal returns the entries of each rider, oldest first. A missing file is empty.
func readJournal(path string) (map[workload.Rider][]journalEntry, error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	entries := map[workload.Rider][]journalEntry{}
	for line := range bytes.Lines(content) {
		var entry journalEntry
		if err := json.Unmarshal(line, &entry); err != nil {
			return nil, fmt.Errorf("decode %s: %w", path, err)
		}
		entries[entry.Rider] = append(entries[entry.Rider], entry)
	}
	return entries, nil
}
