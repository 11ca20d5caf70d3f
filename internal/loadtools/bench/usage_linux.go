package bench

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// readPreciseCPUSeconds is load.ReadProcessCPUSeconds with a resolution of nanoseconds.
func readPreciseCPUSeconds(pid int) (float64, error) {
	const schedulerClock = 2 // clock_getcpuclockid(3) computes the same ID.
	var now unix.Timespec
	err := unix.ClockGettime(^int32(pid)<<3|schedulerClock, &now)
	return time.Duration(now.Nano()).Seconds(), err
}

// evictFile drops the clean pages of file from the page cache.
func evictFile(file *os.File) error { return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }

func listAllowedCPUs() (cpus []int, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, err
}
