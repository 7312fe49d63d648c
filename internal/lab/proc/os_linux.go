package proc

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// ChildAttributes gives a child a process group, which keeps Ctrl-C from it, so the parent ends things in order.
// The death signal also reaches a child that is too busy, or too frozen, to see its socket close.
func ChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// Cores lists the CPUs that this process may use.
func Cores() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	var cores []int
	for cpu := 0; len(cores) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cores = append(cores, cpu)
		}
	}
	return cores, nil
}

func pinThread(cores []int) error {
	if len(cores) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, cpu := range cores {
		set.Set(cpu)
	}
	return unix.SchedSetaffinity(0, &set)
}
