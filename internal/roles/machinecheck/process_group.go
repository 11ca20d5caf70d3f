package machinecheck

import (
	"os/exec"
	"syscall"
)

// runInProcessGroup is command.Run, except that a timeout or a failure also kills the children of the program.
func runInProcessGroup(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	killGroup := func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.Cancel = killGroup
	err := command.Run()
	if err != nil && command.Process != nil {
		_ = killGroup() // The group may be empty.
	}
	return err
}
