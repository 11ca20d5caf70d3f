package recovery

import (
	"math/big"

	"github.com/torvik/tombline/internal/records/record"
)

// maxComparedServiceCount bounds the work of findDroppedServices, which is quadratic.
const maxComparedServiceCount = 256

// findDroppedServices returns the services of the batch with rows that a service drop has removed at its arrival, when it lost
// droppedCount records to such drops and erasedCount to erasures. missing is the part of rows that is not stored. A drop takes every
// record of its service, so the dropped services have no stored row, and their sizes add up. A service is returned if each such sum needs it.
func findDroppedServices(rows, missing []record.Row, droppedCount, erasedCount int) map[string]bool {
	if droppedCount == 0 {
		return nil
	}
	countByService := func(rows []record.Row) map[string]int {
		counts := map[string]int{}
		for index := range rows {
			counts[string(record.ServiceName(rows[index].Resource))]++
		}
		return counts
	}
	totalCounts, candidates := countByService(rows), countByService(missing)
	for name, missingCount := range candidates {
		if missingCount < totalCounts[name] || missingCount > droppedCount+erasedCount {
			delete(candidates, name)
		}
	}
	hasSumWithout := func(excluded *string) bool {
		// Bit N is set if some candidates have N records together.
		sums, shifted := big.NewInt(1), new(big.Int)
		for name, count := range candidates {
			if excluded == nil || name != *excluded {
				sums.Or(sums, shifted.Lsh(sums, uint(count)))
			}
		}
		sums.Rsh(sums, uint(droppedCount))
		return sums.Sign() > 0 && sums.TrailingZeroBits() <= uint(erasedCount)
	}
	if len(candidates) > maxComparedServiceCount || !hasSumWithout(nil) {
		return nil
	}
	isDropped := map[string]bool{}
	for name := range candidates {
		if !hasSumWithout(&name) {
			isDropped[name] = true
		}
	}
	return isDropped
}
