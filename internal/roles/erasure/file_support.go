package erasure

import "github.com/torvik/tombline/client"

// The limits of a request and of a batch, for callers that split a file into batches.
const (
	MaxSubjectCount      = maxSubjectCount
	MaxBatchSubjectCount = maxBatchSubjectCount
	MaxReferenceBytes    = maxReferenceBytes
)

// MaxLookupErasureCount is the most erasures that Client.LookUpSubjects lists for one subject.
const MaxLookupErasureCount = maxLookupErasureCount

// RedactReference returns the reference of request as File stores it. It reads only the values of the subjects.
func RedactReference(request *client.ErasureRequest) string { return redactReference(request) }
