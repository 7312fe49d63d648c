// Package proc runs the lab's child processes. A child is this program again, started with
// "child ROLE". It answers calls on an inherited socket, and ends when its parent does.
package proc

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Command is the first argument of a child.
const Command = "child"

const headroomVariable = "SPLICELAB_HEADROOM"

// Spec describes a child.
type Spec struct {
	// Program is this one, if it is empty.
	Program string
	Role    string
	// Log is the file that its output is appended to.
	Log string
	// Cores lists the CPUs that it may use. Empty means the parent's.
	Cores []int
	// Threads is how many threads may run Go code at once.
	Threads int
	// Headroom is how many bytes its heap may grow by between collections, at least.
	Headroom int64
}

// Child is a running child.
type Child struct {
	process *os.Process
	client  *rpc.Client
	done    chan struct{}
	err     error
}

// Start starts a child.
func Start(spec Spec) (*Child, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	log, err := os.OpenFile(spec.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	ours, theirs, err := socketPair()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()

	cmd := exec.Command(cmp.Or(spec.Program, program), Command, spec.Role)
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = log, log, []*os.File{theirs}
	// In a build with the race detector, a race must end the child, or only its log would show it.
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", spec.Threads), fmt.Sprint(headroomVariable, "=", spec.Headroom), "GORACE=halt_on_error=1")
	cmd.SysProcAttr = ChildAttributes()
	c := &Child{client: rpc.NewClient(ours), done: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The child inherits this thread's CPUs and is killed if this thread ends, so the thread is
		// kept until the child has gone, and is then discarded.
		runtime.LockOSThread()
		defer close(c.done)
		defer c.client.Close()
		err := pinThread(spec.Cores)
		if err == nil {
			err = cmd.Start()
		}
		started <- err
		if err == nil {
			c.err = cmd.Wait()
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("starting a %s process: %w", spec.Role, err)
	}
	c.process = cmd.Process
	return c, nil
}

func socketPair() (ours net.Conn, theirs *os.File, err error) {
	// No other child may inherit the pair, or it would outlive the parent.
	syscall.ForkLock.RLock()
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(fds[0])
		syscall.CloseOnExec(fds[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, err
	}
	file, theirs := os.NewFile(uintptr(fds[0]), "child"), os.NewFile(uintptr(fds[1]), "parent")
	defer file.Close()
	if ours, err = net.FileConn(file); err != nil {
		theirs.Close()
		return nil, nil, err
	}
	return ours, theirs, nil
}

// Kill sends SIGKILL and waits for the child to end.
func (c *Child) Kill() {
	_ = c.process.Kill() // fails only if it has ended already
	<-c.done
}

// Freeze stops the child where it is, or lets it carry on.
func (c *Child) Freeze(frozen bool) {
	signal := syscall.SIGCONT
	if frozen {
		signal = syscall.SIGSTOP
	}
	_ = c.process.Signal(signal) // fails only if it has ended
}

// Wait returns how the child ended.
func (c *Child) Wait() error {
	<-c.done
	if c.err == nil {
		return errors.New("exit status 0")
	}
	return c.err
}

// PID is the child's process id.
func (c *Child) PID() int { return c.process.Pid }

// Usage is what the operating system has charged a process.
type Usage struct {
	// CPU is user and system time.
	CPU time.Duration
	// Wait is how long its threads were ready to run and had no core.
	Wait time.Duration
	// DiskBytes counts bytes sent, or due to be sent, to storage.
	DiskBytes, RSS, PeakRSS int64
	// Written counts the bytes handed to write calls, on sockets too.
	Written int64
	// Private is the part of RSS that is not mapped from a file, such as the program, and so is not shared.
	Private int64
}

// CPU is the child's user and system time. It is cheaper than Usage.
func (c *Child) CPU() (time.Duration, error) { return cpuOf(c.PID()) }

func cpuOf(pid int) (time.Duration, error) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	stat, err := p.Stat()
	return time.Duration(stat.CPUTime() * float64(time.Second)), err
}

// Usage reads the child's figures from /proc.
func (c *Child) Usage() (Usage, error) { return UsageOf(c.PID()) }

// UsageOf reads any process's figures.
func UsageOf(pid int) (Usage, error) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	cpu, statErr := cpuOf(pid)
	io, ioErr := p.IO()
	status, statusErr := p.NewStatus()
	threads, threadsErr := procfs.AllThreads(pid)
	var wait time.Duration
	for _, thread := range threads {
		scheduled, _ := thread.Schedstat() // zero for a thread that has just ended
		wait += time.Duration(scheduled.WaitingNanoseconds)
	}
	return Usage{
		Wait:      wait,
		CPU:       cpu,
		Written:   int64(io.WChar),
		DiskBytes: int64(io.WriteBytes), RSS: int64(status.VmRSS), Private: int64(status.RssAnon), PeakRSS: int64(status.VmHWM),
	}, errors.Join(statErr, ioErr, statusErr, threadsErr)
}
