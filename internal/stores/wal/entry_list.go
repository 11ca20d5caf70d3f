package wal

import "go.etcd.io/raft/v3/raftpb"

// AppendEntryFrame appends a normal entry to dst, the content of a file outside a log. AuditFile finds it there.
func AppendEntryFrame(dst []byte, index, term uint64, data []byte) []byte {
	return append(frame{kind: entryFrame, index: index, term: term, payload: data}.appendHeader(dst), data...)
}

// DecodeEntryFrames returns the intact entries that AppendEntryFrame has written to data, which they alias.
// It stops at a damaged header, because a search for the next one could find a frame inside a record.
func DecodeEntryFrames(data []byte) (entries []*raftpb.Entry, isIntact bool) {
	for isIntact = true; len(data) > 0; {
		found, isHeaderValid, isPayloadValid := parseFrame(data)
		if !isHeaderValid || found.version != formatVersion || found.kind != entryFrame {
			return entries, false
		}
		if isPayloadValid {
			entries = append(entries, &raftpb.Entry{Index: new(found.index), Term: new(found.term), Data: found.payload})
		}
		data, isIntact = data[frameHeaderBytes+len(found.payload):], isIntact && isPayloadValid
	}
	return entries, isIntact
}
