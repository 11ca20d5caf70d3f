package platform

import (
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack equals the resolution that Go's timers have on Linux.
const timerSlack = time.Millisecond

// raiseTimerSlack lets the kernel delay the timers of every thread by timerSlack.
// Otherwise the runtime's monitor thread wakes every 20 µs after each system
// call, which costs a fifth of the CPU time of a collector on a virtual machine.
func raiseTimerSlack() {
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0); errno == 0 {
		return
	}
	// A build without CGO_ENABLED=0 lacks AllThreadsSyscall. These writes need
	// CAP_SYS_NICE; without it the default slack stays, which only costs CPU time.
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		_ = os.WriteFile("/proc/"+thread.Name()+"/timerslack_ns", strconv.AppendInt(nil, int64(timerSlack), 10), 0)
	}
}

// readCPUAffinity returns a function that reports whether the process may run on the CPU with an index.
func readCPUAffinity() func(index int) bool {
	var allowed unix.CPUSet
	err := unix.SchedGetaffinity(0, &allowed)
	return func(index int) bool { return err != nil || allowed.IsSet(index) }
}
