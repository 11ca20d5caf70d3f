package controller

import (
	"fmt"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/cluster"
)

// describeDamage returns the public form of the non-empty accepted, and its loss in words.
func describeDamage(accepted []cluster.Damage) (ranges []client.DamagedRange, description string) {
	var lostRowCount int64
	var through uint64
	unknownCount := 0
	for _, damage := range accepted {
		described := client.DamagedRange{After: damage.After, Through: damage.Through}
		if damage.LostRowCount == cluster.UnknownRowCount {
			unknownCount++
		} else {
			described.MaxLostRecordCount, lostRowCount = &damage.LostRowCount, lostRowCount+damage.LostRowCount
		}
		ranges, through = append(ranges, described), max(through, damage.Through)
	}
	amount := fmt.Sprintf("at most %d", lostRowCount)
	if unknownCount > 0 {
		amount = "an unknown number of"
	}
	return ranges, fmt.Sprintf("%s records in the offsets (%d, %d] are damaged in every copy and are destroyed; the readable records stay", amount, accepted[0].After, through)
}
