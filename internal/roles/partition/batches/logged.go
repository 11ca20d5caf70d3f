package batches

import (
	"cmp"
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Logged is the encoded rows of one entry.
type Logged struct {
	Offset                logpos.Offset
	ArrivalSeconds        uint64
	Payload, DroppedLinks []byte
}

// IsLarge reports whether l expands to more than logentry.LargeBatchBytes.
func (l Logged) IsLarge() bool { return l.MeasurePayload() > logentry.LargeBatchBytes }

// MeasurePayload returns the decompressed size of the payload of l.
func (l Logged) MeasurePayload() int {
	if input := logentry.FindGzipBody(l.Payload); input != nil {
		return logentry.MeasureGzip(input)
	}
	return record.MeasureBatch(l.Payload)
}

// Decode replaces the content of dst with the rows of l and their link rows. view must cover filtered, the stamp
// of the log at l. The result depends on filtered alone, because discovery reads one copy of a range for all.
func (l *Logged) Decode(dst *Linked, view *tombstone.View, filtered watermark.Stamp) error {
	matcher, err := view.MatcherAt(filtered.Rules)
	if err != nil {
		return err
	}
	if len(l.Payload) == 0 {
		dst.Batch.Reset()
	} else if err := logentry.DecodePayload(&dst.Batch, l.Payload); err != nil {
		return err
	}
	// The store checks the inherited tokens, once for each resource and scope.
	if dst.TokenCount, err = matcher.FillLoggedNamings(&dst.Batch, &dst.namings, cmp.Or(dst.ProbeLimit, UnlimitedProbes), func(record.SubjectDigest) logpos.Sequence { return 0 }); err != nil {
		return err
	}
	// The matcher of an earlier release has missed subjects whose discovery is over.
	erased := view.Truncate(filtered.Sequence)
	dst.namings = slices.DeleteFunc(dst.namings, func(naming record.Naming) (isErased bool) {
		if err == nil {
			_, isErased, err = erased.Lookup(naming.Owner.Digest)
		}
		return isErased
	})
	if err != nil {
		return err
	}
	return dst.FillLinkRows(view.Digester(), l.ArrivalSeconds, l.DroppedLinks)
}
