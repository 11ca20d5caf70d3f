package cluster

import (
	"encoding/json"
	"reflect"
	"testing"
)

func TestKeptTailsDecodeInBothForms(t *testing.T) {
	var partition Partition
	err := json.Unmarshal([]byte(`{"kept_tails":[1,{"index":2,"slots":[{"first":3,"last":4}]}]}`), &partition)
	if expected := []RecoveredLogSuffix{{Index: 1}, {Index: 2, Slots: []SlotRange{{First: 3, Last: 4}}}}; err != nil || !reflect.DeepEqual(partition.RecoveredLogSuffixes, expected) {
		t.Fatalf("KeptTails = %+v with error %v, expected %+v", partition.RecoveredLogSuffixes, err, expected)
	}
}
