package projection

// Sample is the work of one erasure and a measured cost of it.
type Sample struct {
	Work
	Cost float64
}

// Costs is a linear function of the work of an erasure.
type Costs struct{ PerErasure, PerFile, PerRow, PerRoot, PerTrace float64 }

// Evaluate returns the cost of one erasure with work.
func (c Costs) Evaluate(work Work) float64 {
	return c.PerErasure + c.PerFile*work.FileCount + c.PerRow*work.RowCount + c.PerRoot*work.RootSum + c.PerTrace*work.TraceCount
}

// fitIterationCount rounds of coordinate descent converge also for nearly proportional inputs.
const fitIterationCount = 20_000

// FitCosts returns the Costs, none negative, with the least squared errors. The variance of
// a sample is taken to be proportional to its cost, plus a tenth of the mean for the noise of the machine.
func FitCosts(samples []Sample) (costs Costs) {
	meanCost := 0.0
	for _, sample := range samples {
		meanCost += max(sample.Cost, 0) / float64(len(samples))
	}
	terms := []struct {
		cost  *float64
		basis Costs
	}{
		{&costs.PerErasure, Costs{PerErasure: 1}}, {&costs.PerFile, Costs{PerFile: 1}}, {&costs.PerRow, Costs{PerRow: 1}},
		{&costs.PerRoot, Costs{PerRoot: 1}}, {&costs.PerTrace, Costs{PerTrace: 1}},
	}
	for range fitIterationCount {
		for _, term := range terms {
			var gradient, curvature float64
			for _, sample := range samples {
				input, variance := term.basis.Evaluate(sample.Work), max(sample.Cost, 0)+meanCost/10
				gradient, curvature = gradient+input*(sample.Cost-costs.Evaluate(sample.Work))/variance, curvature+input*input/variance
			}
			if curvature > 0 {
				*term.cost = max(*term.cost+gradient/curvature, 0)
			}
		}
	}
	return costs
}
