package client

import (
	"context"
	"net/http"
)

// The limits of an erasure file.
const (
	MaxErasureFileBytes    = 16 << 20
	MaxErasureFileRowCount = 250_000
)

// The states of an ErasureFileRow, besides those of an erasure.
const (
	RowRefused = "refused"
	RowDryRun  = "dry_run"
)

// ErasureFileRequest is the body of POST /api/v1/erasures/file.
type ErasureFileRequest struct {
	// Content is a CSV or JSON Lines file with one erasure in each row.
	Content []byte `json:"content"`
	// Columns maps the name of a column to a subject key, "reference" or "ignore".
	Columns map[string]string `json:"columns,omitempty"`
	// DefaultKey permits Content without a header: each line then has a value of this key, optionally
	// followed by a tab and a reference. It is also the key of a column with a title such as "Rider ID".
	DefaultKey string `json:"default_key,omitempty"`
	// IgnoreOtherColumns skips the columns that are no subject key. It is off because one could hold an
	// identifier that would stay unerased (journal/decisions/filing-checks.md). Set it after checking those columns.
	IgnoreOtherColumns bool `json:"ignore_other_columns,omitempty"`
	// Reference applies to the rows that have none.
	Reference string `json:"reference,omitempty"`
	// Literal and AllowNewKey apply to each row, as in ErasureRequest.
	Literal     bool `json:"literal,omitempty"`
	AllowNewKey bool `json:"allow_new_key,omitempty"`
	// DryRun files nothing. CountMatches needs DryRun and the scope query.
	DryRun       bool `json:"dry_run,omitempty"`
	CountMatches bool `json:"count_matches,omitempty"`
	// FindRelated sets the Related of each row. It needs CountMatches.
	FindRelated bool `json:"find_related,omitempty"`
	// AdditionalSubjects maps a line to further subjects of its erasure, such as selected ones of Related. They pass
	// only the checks of an ErasureRequest. A row that was filed with them is not filed again without them.
	AdditionalSubjects map[int][]Subject `json:"additional_subjects,omitempty"`
	// Offset is the index of the first row to process. Limit is the number of rows, at
	// most MaxErasureBatchSize; 0 selects all remaining rows.
	Offset int `json:"offset,omitempty"`
	Limit  int `json:"limit,omitempty"`
}

// ErasureFileResponse has the outcome of the rows that a request selected.
type ErasureFileResponse struct {
	// RowCount is the number of rows of the whole file.
	RowCount int `json:"row_count"`
	// Notes tells what was skipped.
	Notes []string         `json:"notes"`
	Rows  []ErasureFileRow `json:"rows"`
}

// ErasureFileRow is the outcome of one row. It holds no value of the row.
type ErasureFileRow struct {
	Line      int    `json:"line"`
	State     string `json:"state"`
	ID        string `json:"id,omitempty"`
	Sequence  uint64 `json:"sequence,omitempty"`
	Replayed  bool   `json:"replayed,omitempty"`
	Reference string `json:"reference,omitempty"`
	// Keys has the key of each subject of a row that is not refused.
	Keys []string `json:"keys,omitempty"`
	// DuplicateOfLine is an earlier line with the same content. Both share one erasure.
	DuplicateOfLine int     `json:"duplicate_of_line,omitempty"`
	MatchCount      *uint64 `json:"match_count,omitempty"`
	Error           string  `json:"error,omitempty"`
	// SamePersonAsLine is an earlier line that names the same person. Unless DuplicateOfLine is set, each has its own erasure.
	SamePersonAsLine int `json:"same_person_as_line,omitempty"`
	// LinkedCount is set with MatchCount. It counts the other records that the erasure would remove with their traces.
	LinkedCount             *uint64 `json:"linked_count,omitempty"`
	LinkedCountIsLowerBound bool    `json:"linked_count_is_lower_bound,omitempty"`
	// LinkedCountIsEstimate is set with LinkedCountIsLowerBound if the links were not read. The counts can then also be too high.
	LinkedCountIsEstimate bool `json:"linked_count_is_estimate,omitempty"`
	// MentionCount counts the matching records in which no subject is an identity, which may be wrong matches. KeptSharedTraceCount
	// predicts that of RemovedRecords. Both are set with LinkedCount, and are lower bounds if that is one.
	MentionCount         *uint64 `json:"mention_count,omitempty"`
	KeptSharedTraceCount *uint64 `json:"kept_shared_trace_count,omitempty"`
	// UndeclaredKeys lists the attribute keys that hold the value of a subject and are no subject key. "*" replaces any part that
	// may be an identifier. UndeclaredKeysArePartial is set if the search has read only the traces of the subjects and a sample.
	UndeclaredKeys           []string `json:"undeclared_keys,omitempty"`
	UndeclaredKeysArePartial bool     `json:"undeclared_keys_are_partial,omitempty"`
	// ErasedBy is set in a dry run if all subjects of the row are erased already. It is the ID of that erasure.
	ErasedBy string `json:"erased_by,omitempty"`
	// Related holds the most frequent identifiers beside the subjects, and OmittedRelatedCount counts the others.
	Related             []RelatedIdentifier `json:"related,omitempty"`
	OmittedRelatedCount int                 `json:"omitted_related_count,omitempty"`
}

// The values of RelatedIdentifier.Sharing.
const (
	// SharingNone: a record of a RiderService ties the identifier to the person, and none to someone else.
	SharingNone = "none"
	// SharingOthers: it occurs with someone else, or it is that of someone else.
	SharingOthers = "others"
	// SharingUnknown: the records do not show whose it is, or are too many to check.
	SharingUnknown = "unknown"
)

// RelatedIdentifier is a subject that occurs in a record together with a subject of a row.
type RelatedIdentifier struct {
	Subject
	// Attribute is the key of an attribute that has the identifier without saying that it is the person's, such as driver.email.
	Attribute string `json:"attribute,omitempty"`
	// OtherRecordCount counts its records that name no subject of the row. They stay unless they are linked.
	OtherRecordCount uint64 `json:"other_record_count"`
	Sharing          string `json:"sharing"`
	// UndeclaredServices is set if Sharing is SharingUnknown only because no RiderService ties it to the person.
	// It has up to 5 of the services that do.
	UndeclaredServices []string `json:"undeclared_services,omitempty"`
}

// EraseFile files the rows that request selects. Repeating it files nothing twice.
func (c *Client) EraseFile(ctx context.Context, request ErasureFileRequest) (*ErasureFileResponse, error) {
	return requestJSON[ErasureFileResponse](ctx, c, http.MethodPost, erasuresPath+"/file", request)
}
