// Package frame is the only code that reads, writes, patches or copies the stored bytes of a segment.
//
// Those bytes are frames, which start with a kind, a length and a checksum, and sealed entries, which have a
// fixed size and end with a checksum that depends on their offset. Begin and End or SealEntry produce each
// of them, and Parse or IsSealed checks it. Writer writes a new file, File reads and patches an open one,
// ReplayWrites patches a closed one, and StreamWriter and ReceiveChunks copy one.
package frame
