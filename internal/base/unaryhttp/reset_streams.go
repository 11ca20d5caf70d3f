package unaryhttp

import "slices"

// resetStreams remembers the streams that the server has reset. Their frames in flight
// must be ignored, unlike those on other closed streams (RFC 9113, section 5.1).
type resetStreams struct {
	// ids holds the last maxStreamCount. Any ID up to maxForgottenID may be an earlier one.
	ids            []uint32
	maxForgottenID uint32
}

func (r *resetStreams) addID(id uint32) {
	if len(r.ids) == maxStreamCount {
		r.maxForgottenID, r.ids = max(r.maxForgottenID, r.ids[0]), r.ids[1:]
	}
	r.ids = append(r.ids, id)
}

func (r *resetStreams) mayContain(id uint32) bool {
	return id <= r.maxForgottenID || slices.Contains(r.ids, id)
}
