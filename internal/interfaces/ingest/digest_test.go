package ingest

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

// Idempotency records hold these digests, so they must never change.
func TestDigestsAreStable(t *testing.T) {
	d := newDigester([32]byte{1})
	actual := fmt.Sprintf("%x %x", d.digestPayload(record.Logs, []byte("payload")), d.digestIngestID("key"))
	if expected := "a76c33a03c41366ebe16ed58068a35bd bbeac52c5e828503455778c5d89772ca"; actual != expected {
		t.Fatalf("digests = %s, expected %s", actual, expected)
	}
}

func TestDigestsDiffer(t *testing.T) {
	d, seen := newDigester([32]byte{1}), make(map[protocol.Digest]bool)
	add := func(digest protocol.Digest) {
		if seen[digest] {
			t.Fatalf("digest %x repeats after %d others", digest, len(seen))
		}
		seen[digest] = true
	}
	for length := range 300 {
		body := make([]byte, length)
		for _, signal := range record.Signals {
			add(d.digestPayload(signal, body))
		}
		add(d.digestIngestID(string(body)))
		add(newDigester([32]byte{2}).digestPayload(record.Logs, body))
		for index := range body {
			body[index] = 1
			add(d.digestPayload(record.Logs, body))
			body[index] = 0
		}
	}
}

// BenchmarkDigest compares the digest with the usual alternative.
func BenchmarkDigest(b *testing.B) {
	d, mac := newDigester([32]byte{1}), hmac.New(sha256.New, make([]byte, 32))
	for _, size := range []int{1500, 75_000} {
		body := make([]byte, size)
		b.Run(fmt.Sprintf("gmac/bytes=%d", size), func(b *testing.B) {
			b.SetBytes(int64(size))
			for b.Loop() {
				d.digestPayload(record.Logs, body)
			}
		})
		b.Run(fmt.Sprintf("hmac-sha256/bytes=%d", size), func(b *testing.B) {
			b.SetBytes(int64(size))
			for sum := make([]byte, 0, sha256.Size); b.Loop(); {
				mac.Reset()
				mac.Write(body)
				mac.Sum(sum)
			}
		})
	}
}
