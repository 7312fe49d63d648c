package rig

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Process is a program that can be killed, frozen and started again.
type Process struct {
	Zone string // of a hub machine, if the hub has zones
	Name string // also names its log, and its end of a link
	Dir  string
	URL  string // of its API
	// Elsewhere says that it is another host's to run, so that nothing done to it here has an effect.
	Elsewhere bool
	// ChainCut is held while it is cut off from its chain server. A blackout can overlap that, and must not start it meanwhile.
	ChainCut sync.Mutex

	host               int
	ip                 string              // of its host, if the run has several
	listen, peer, mesh string              // where it listens for calls, peers and the hub's other machines
	chain              string              // its proxy to the chain
	electrum           string              // its proxy to the Electrum server, if it is a light phone once it runs this release
	server             *server             // behind the proxy to the chain
	door               string              // the proxy to mesh, for machines that learn its address from the hub
	machines           []map[string]string // the hub's machines up to itself, as it reaches them

	command []string
	log     string
	exited  func(p *Process, status string)

	mu       sync.Mutex
	outdated bool
	running  *os.Process
	done     chan struct{}
}

func (p *Process) hasTLS() bool { return p.ip != "" && p.host != Clients }

// Start starts the program, unless it is running.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running != nil || p.Elsewhere {
		return nil
	}
	log, err := os.OpenFile(p.log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.command[0], p.command[1:]...)
	// The nodes' freshness marks stay with the run, and out of the user's home.
	state, err := filepath.Abs(filepath.Join(filepath.Dir(p.log), "host-state"))
	if err != nil {
		return err
	}
	cmd.Env = append(os.Environ(), "XDG_STATE_HOME="+state)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	done := make(chan struct{})
	p.running, p.done = cmd.Process, done
	go func() {
		defer close(done)
		_ = cmd.Wait() // the status is in ProcessState
		p.mu.Lock()
		unasked := p.running == cmd.Process
		if unasked {
			p.running = nil
		}
		p.mu.Unlock()
		if unasked {
			p.exited(p, cmd.ProcessState.String())
		}
	}()
	return nil
}

// Stop sends a signal that ends the program, and waits until it has ended.
func (p *Process) Stop(signal syscall.Signal) {
	p.mu.Lock()
	running, done := p.running, p.done
	p.running = nil
	p.mu.Unlock()
	if running == nil {
		return
	}
	_ = running.Signal(signal) // fails only if it has just ended
	select {
	case <-done:
	case <-time.After(time.Minute):
		p.exited(p, "still running a minute after "+signal.String())
		_ = running.Kill()
		<-done
	}
}

// Kill ends the program with SIGKILL.
func (p *Process) Kill() { p.Stop(syscall.SIGKILL) }

// Freeze sends SIGSTOP, and waits until every thread has stopped.
func (p *Process) Freeze() {
	p.signal(syscall.SIGSTOP)
	for p.stirring() {
		time.Sleep(time.Millisecond)
	}
}

// Stutter stops the program for a moment. It does not wait for every thread, as Freeze does.
func (p *Process) Stutter(d time.Duration) {
	p.signal(syscall.SIGSTOP)
	time.Sleep(d)
	p.Thaw()
}

// Thaw undoes Freeze.
func (p *Process) Thaw() { p.signal(syscall.SIGCONT) }

func (p *Process) signal(s syscall.Signal) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running != nil {
		_ = p.running.Signal(s) // fails only if it has just ended
	}
}

// proc returns the program's folder in /proc, which does not exist if it is not running.
func (p *Process) proc() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running == nil {
		return "/proc/0"
	}
	return fmt.Sprintf("/proc/%d", p.running.Pid)
}

func (p *Process) stirring() bool {
	threads, _ := filepath.Glob(p.proc() + "/task/*/status")
	for _, thread := range threads {
		if status, err := os.ReadFile(thread); err == nil && !strings.Contains(string(status), "State:\tT") {
			return true
		}
	}
	return false
}
