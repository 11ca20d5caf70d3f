package platform

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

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
	isAllowed, coreCount := readCPUAffinity(), 0
	for index, times := range stat.CPU {
		if isAllowed(int(index)) {
			sum.Busy += times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ + times.Steal
			sum.Idle += times.Idle + times.Iowait
			sum.Stolen += times.Steal
			coreCount++
		}
	}
	if err != nil {
		return sum, err
	}
	return applyCPUQuota(os.DirFS("/"), sum, coreCount), nil
}

// applyCPUQuota returns host, the times of coreCount cores, unless the cgroup (version 2) of the process has a quota of fewer.
// It then returns the use of that quota, because a throttled process leaves the cores idle.
func applyCPUQuota(root fs.FS, host CPUTimes, coreCount int) CPUTimes {
	readText := func(name string) string {
		content, _ := fs.ReadFile(root, name) // Without the file there is no quota.
		return string(content)
	}
	_, group, isVersion2 := strings.Cut("\n"+readText("proc/self/cgroup"), "\n0::")
	group, _, _ = strings.Cut(group, "\n")
	directory := path.Join("sys/fs/cgroup", group)
	var quota, period, usedMicroseconds float64
	if _, err := fmt.Sscan(readText(directory+"/cpu.max"), &quota, &period); !isVersion2 || err != nil || quota >= period*float64(coreCount) {
		return host
	}
	if _, err := fmt.Sscanf(readText(directory+"/cpu.stat"), "usage_usec %f", &usedMicroseconds); err != nil {
		return host
	}
	share := quota / period / float64(coreCount)
	busy := usedMicroseconds / float64(time.Second/time.Microsecond)
	// Only differences count, so Idle may be negative.
	return CPUTimes{Busy: busy, Idle: share*(host.Busy+host.Idle) - busy, Stolen: share * host.Stolen}
}
