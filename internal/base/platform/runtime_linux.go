package platform

import (
	"os"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack equals the resolution that Go's timers have on Linux.
var timerSlack = func() time.Duration {
	if d, err := time.ParseDuration(os.Getenv("X_SLACK")); err == nil {
		return d
	}
	return time.Millisecond
}()

// raiseTimerSlack lets the kernel delay the timers of every thread by timerSlack.
// Otherwise the runtime's monitor thread wakes every 20 µs after each system
// call, which costs a fifth of the CPU time of a collector on a virtual machine.
func raiseTimerSlack() {
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0); errno == 0 {
		if slack := X("WORKERSLACK"); slack > 0 {
			var started, finished sync.WaitGroup
			started.Add(48)
			_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack*1000), 0, 0, 0)
			for range 48 {
				finished.Go(func() {
					runtime.LockOSThread()
					defer runtime.UnlockOSThread()
					_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack*1000), 0, 0, 0)
					started.Done()
					started.Wait()
				})
			}
			finished.Wait()
		}
		return
	}
	// A build without CGO_ENABLED=0 lacks AllThreadsSyscall. These writes need
	// CAP_SYS_NICE; without it the default slack stays, which only costs CPU time.
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		_ = os.WriteFile("/proc/"+thread.Name()+"/timerslack_ns", strconv.AppendInt(nil, int64(timerSlack), 10), 0)
	}
}

func lowerThreadPriority() {
	if X("NICE") == 99 {
		unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
		return
	}
	if p, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, 20-p+X("NICE"))
	}
}
