package workload

import (
	"math"
	"math/bits"
)

// random is the wyrand generator. Unlike math/rand, its calls are inlined.
type random uint64

func (r *random) next() uint64 {
	*r += 0xa0761d6478bd642f
	high, low := bits.Mul64(uint64(*r), uint64(*r)^0xe7037ed1a0b428db)
	return high ^ low
}

// below returns a uniform integer in [0, limit).
func (r *random) below(limit int) int {
	high, _ := bits.Mul64(r.next(), uint64(limit))
	return int(high)
}

// fraction returns a uniform number in [0, 1).
func (r *random) fraction() float64 { return float64(r.next()>>11) / (1 << 53) }

// skewedBelow returns an integer in [0, limit), low values more often.
func (r *random) skewedBelow(limit int) int { return r.below(1 + r.below(limit)) }

// mixBits is the SplitMix64 finalizer, a bijection.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// zipf draws a rank in [0, count) with a density proportional to 1/(rank+offset).
type zipf struct {
	count    int
	offset   float64
	logRange float64
}

func newZipf(count int, offset float64) zipf {
	return zipf{count: count, offset: offset, logRange: math.Log1p(float64(count) / offset)}
}

// getShare returns the probability that draw returns rank.
func (z zipf) getShare(rank int) float64 { return math.Log1p(1/(float64(rank)+z.offset)) / z.logRange }

func (z zipf) draw(r *random) int {
	return min(int(z.offset*(math.Exp(r.fraction()*z.logRange)-1)), z.count-1)
}
