package membership

import (
	"errors"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
)

func newEnv(fs vfs.FS) platform.Env {
	env := platform.NewSystemEnv()
	env.FS = fs
	return env
}

func mustOpenIdentity(t *testing.T, fs vfs.FS) *Identity {
	t.Helper()
	identity, err := OpenIdentity(newEnv(fs), "/data")
	if err != nil {
		t.Fatal(err)
	}
	return identity
}

func TestOpenIdentityRefusesLockedAndForeignDirectories(t *testing.T) {
	fs := vfs.NewMem()
	defer mustOpenIdentity(t, fs).Close()
	if _, err := OpenIdentity(newEnv(fs), "/data"); err == nil {
		t.Error("OpenIdentity succeeded on a locked directory")
	}
	if err := fs.MkdirAll("/other/log", 0o700); err != nil {
		t.Fatal(err)
	}
	if _, err := OpenIdentity(newEnv(fs), "/other"); err == nil {
		t.Error("OpenIdentity succeeded on data without an identity")
	}
}

func TestWipeSurvivesCrashAtEveryOperation(t *testing.T) {
	original := vfs.NewCrashableMem()
	identity := mustOpenIdentity(t, original)
	oldID := identity.ID()
	if err := errors.Join(
		platform.CreateDirectory(original, "/data/log/0-1"),
		platform.WriteFileAtomically(original, "/data/log/0-1/records", []byte("records")),
		identity.update(func(content *identityContent) { content.ClusterID, content.Wiping = 9, true }),
		identity.Close(),
	); err != nil {
		t.Fatal(err)
	}
	fs := original.CrashClone(vfs.CrashCloneCfg{})
	var crashes []*vfs.MemFS
	random := rand.New(rand.NewPCG(1, 1))
	recordCrashes := func(errorfs.Op) error {
		for _, percent := range []int{0, 50, 100} {
			crashes = append(crashes, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
		}
		return nil
	}
	defer mustOpenIdentity(t, errorfs.Wrap(fs, errorfs.InjectorFunc(recordCrashes))).Close()
	for index, crashed := range crashes {
		successor := mustOpenIdentity(t, crashed)
		content := successor.content.Load()
		if _, err := crashed.CrashClone(vfs.CrashCloneCfg{}).Stat("/data/log"); err == nil || content.ID == oldID || content.Predecessor != oldID || content.ClusterID != 9 {
			t.Fatalf("after crash %d: identity = %+v and Stat error = %v, expected a successor without data", index, content, err)
		}
		if err := successor.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestGenerationSurvivesCrashAndTornWrite(t *testing.T) {
	fs := vfs.NewCrashableMem()
	identity := mustOpenIdentity(t, fs)
	defer identity.Close()
	identity.generation.recordWitnessed(7, 30)
	identity.generation.recordWitnessed(7, 20)
	for range 3 {
		if _, err := identity.generation.advance(); err != nil {
			t.Fatal(err)
		}
	}
	torn := generationSlot{id: identity.ID(), generation: 4}
	if _, err := identity.generation.file.WriteAt(torn.encode()[:20], torn.getOffset()); err != nil {
		t.Fatal(err)
	}
	reopened := mustOpenIdentity(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}))
	defer reopened.Close()
	if reopened.ID() != identity.ID() || reopened.generation.get() != 3 || reopened.generation.getWitnessed(7) != 30 {
		t.Fatalf("slot = %+v, expected generation 3 and witnessed generation 30", reopened.generation.slot)
	}
}

func FuzzDecodeGenerationSlot(f *testing.F) {
	f.Add(generationSlot{id: 1, generation: 2, witnessed: map[cluster.NodeID]uint64{3: 4}}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if slot, ok := decodeGenerationSlot(data); ok {
			if again, ok := decodeGenerationSlot(slot.encode()); !ok || again.generation != slot.generation || !maps.Equal(again.witnessed, slot.witnessed) {
				t.Fatalf("round trip of %+v = %+v", slot, again)
			}
		}
	})
}

func FuzzDecodeIdentity(f *testing.F) {
	seed, err := encodeIdentity(&identityContent{ID: 1, Peers: []cluster.Peer{{ID: 2, Address: "n2:7000"}}})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if content, err := decodeIdentity(data); err == nil && content.ID == 0 {
			t.Fatal("decodeIdentity accepted the node ID 0")
		}
	})
}

// BenchmarkGenerationUpdate compares the overwrite of a slot with the atomic
// replacement of a file, on the real filesystem.
func BenchmarkGenerationUpdate(b *testing.B) {
	identity, err := OpenIdentity(newEnv(vfs.Default), b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	defer identity.Close()
	b.Run("overwrite", func(b *testing.B) {
		for b.Loop() {
			if _, err := identity.generation.advance(); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("rename", func(b *testing.B) {
		for b.Loop() {
			if err := identity.update(func(*identityContent) {}); err != nil {
				b.Fatal(err)
			}
		}
	})
}
