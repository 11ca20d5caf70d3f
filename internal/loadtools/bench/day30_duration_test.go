package bench

import (
	"math"
	"testing"
)

func TestProjectionIncludesThePacingOfDiscovery(t *testing.T) {
	p := &day30Projection{day30Column: &day30Column{dense: &storeResults{}}}
	if seconds := math.Round(p.projectSeconds(erasureCost{traceCount: 9e6})); seconds != 30 {
		t.Errorf("projectSeconds() = %v for 9 million traces without another cost, expected 30", seconds)
	}
}
