package controller

// A host that withholds the CPUs of a virtual machine delays each message by tens of milliseconds, however little work that
// machine has. A busy cluster needs even that machine, and saturation shows as stolen time too, so this rule is only for one
// with idle time. journal/decisions/contended-hosts.md has the measurements.

// contentionLimits has how far the stolen share of a contended collector exceeds the median, and the highest median utilization.
type contentionLimits struct{ stolenMargin, medianUtilization float64 }

var (
	startOfContention = contentionLimits{stolenMargin: 0.18, medianUtilization: 0.45}
	endOfContention   = contentionLimits{stolenMargin: 0.08, medianUtilization: 0.55}
)

func (d *delayState) observeStolenShare(stolenShare, medianStolenShare, medianUtilization float64) {
	limits := startOfContention
	if d.isContended {
		limits = endOfContention
	}
	d.isContended = stolenShare > medianStolenShare+limits.stolenMargin && medianUtilization < limits.medianUtilization
}
