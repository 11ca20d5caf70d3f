package platform

import "github.com/prometheus/procfs"

// CPUTimes has cumulative seconds. Busy includes Stolen, the time that a hypervisor has withheld.
type CPUTimes struct {
	Busy, Idle, Stolen float64
}

func readCPUTimes() (sum CPUTimes, err error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return sum, err
	}
	stat, err := proc.Stat()
	isAllowed := readCPUAffinity()
	for index, times := range stat.CPU {
		if isAllowed(int(index)) {
			sum.Busy += times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ + times.Steal
			sum.Idle += times.Idle + times.Iowait
			sum.Stolen += times.Steal
		}
	}
	return sum, err
}
