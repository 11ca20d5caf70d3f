package workload

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestTraitsShapeTheTraces(t *testing.T) {
	const fraction = 0.1
	w := New(Config{Seed: 3, Mix: Mix{Spans: 1}, Traits: Traits{
		NamesRootOnly: true, DeviceAndSessionIDs: true, MaxLateRootDelay: time.Minute,
		LateRootFraction: fraction, TwoRiderFraction: fraction, SharedFraction: fraction, WrongClockFraction: fraction,
	}})
	type observedTrace struct {
		riderIDs             map[string]bool
		isLate, isClockWrong bool
	}
	generator, traces := w.NewGenerator(0), map[uint64]*observedTrace{}
	var batch Batch
	// The later windows only deliver the late root spans of the first.
	for batchIndex := range 3 * windowBatchCount {
		isFirstWindow := batchIndex < windowBatchCount
		generator.Next(&batch, testTime.Add(time.Duration(batchIndex/windowBatchCount)*time.Minute))
		for index, span := range decodeBatch(t, &batch) {
			key, described := binary.BigEndian.Uint64(span.traceID[:]), batch.Traces[index]
			if rider := batch.Riders[index]; described.Key != key || rider != NoRider && described.Riders != noRiders && !slices.Contains(described.Riders[:], rider) {
				t.Fatalf("a span of trace %x and rider %d is described as %+v", key, rider, described)
			}
			if traces[key] == nil && isFirstWindow {
				traces[key] = &observedTrace{riderIDs: map[string]bool{}}
			}
			trace := traces[key]
			if trace == nil || span.getRiderID() == "" {
				continue
			}
			trace.riderIDs[span.getRiderID()] = true
			if span.parentID.IsEmpty() {
				trace.isLate, trace.isClockWrong = !isFirstWindow, testTime.Sub(span.start.AsTime()).Abs() > time.Minute
				if getString(span.attributes, "device.id") == "" || getString(span.attributes, "session.id") == "" {
					t.Fatalf("root span has the attributes %v, expected device.id and session.id", span.attributes.AsRaw())
				}
			}
		}
	}
	counts := map[string]float64{}
	for _, trace := range traces {
		riderCount := len(trace.riderIDs)
		for name, hasTrait := range map[string]bool{
			"owned": riderCount == 1 || riderCount == 2, "two riders": riderCount == 2, "shared": riderCount > 8, "late": trace.isLate, "wrong clock": trace.isClockWrong,
		} {
			if hasTrait {
				counts[name]++
			}
		}
	}
	for name, total := range map[string]float64{"two riders": counts["owned"], "late": counts["owned"], "wrong clock": counts["owned"], "shared": float64(len(traces))} {
		if share := counts[name] / total; math.Abs(share-fraction) > 0.03 {
			t.Errorf("share of %q traces = %.3f, expected %v", name, share, fraction)
		}
	}
}

func TestRidersOfRidesChangeWithTime(t *testing.T) {
	const rideCount = 100
	w := New(Config{Seed: 4, RiderModel: Rides, RiderCount: rideCount * ridersPerRide})
	listRiders := func(streamIndex uint64, now time.Time) (riders []Rider) {
		generator := w.NewGenerator(streamIndex)
		for range 100 * rideCount {
			riders = append(riders, generator.pickActiveRider(now))
		}
		slices.Sort(riders)
		return slices.Compact(riders)
	}
	riders := listRiders(0, testTime)
	if len(riders) > rideCount || len(riders) < rideCount/2 || !slices.Equal(riders, listRiders(1, testTime)) {
		t.Errorf("%d riders are active, expected about %d and the same in every stream", len(riders), rideCount)
	}
	later := slices.DeleteFunc(listRiders(0, testTime.Add(rideDuration)), func(rider Rider) bool { return !slices.Contains(riders, rider) })
	if len(later) > rideCount/4 {
		t.Errorf("%d of %d riders are still active one ride later", len(later), len(riders))
	}
}

func TestNonPersonValuesNameNoRider(t *testing.T) {
	generator := New(Config{Seed: 5, Mix: Mix{Spans: 1}, Traits: Traits{NamesRootOnly: true, NonPersonFraction: 1}}).NewGenerator(0)
	matcher, err := subject.NewMatcher([32]byte{}, subject.DefaultRules())
	require.NoError(t, err)
	var batch Batch
	var parsed record.Batch
	generator.Next(&batch, testTime)
	_, err = otlp.Parse(&parsed, batch.Signal, batch.Body)
	require.NoError(t, err)
	for index := range parsed.Rows {
		if namesRider := matcher.PreventsLink(matcher.AppendNamedSubjects(nil, &parsed.Rows[index]), link.PersonKey); namesRider != (batch.Riders[index] != NoRider) {
			t.Fatalf("span %d names a rider = %t, expected the rider %d", index, namesRider, batch.Riders[index])
		}
	}
	for _, attribute := range append(NonPersonAttributes, [2]string{ProcessUserKey}) {
		if !bytes.Contains(batch.Body, []byte(attribute[0])) {
			t.Errorf("the batch lacks the key %s", attribute[0])
		}
	}
}
