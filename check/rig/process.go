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
	Name string // also names its log, and its end of a link
	Dir  string
	API  string // HOST:PORT

	command []string
	log     string
	exited  func(p *Process, status string)

	mu      sync.Mutex
	running *os.Process
	done    chan struct{}
}

// Start starts the program, unless it is running.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running != nil {
		return nil
	}
	log, err := os.OpenFile(p.log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.command[0], p.command[1:]...)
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

// ports returns the local ports of the program's TCP sockets, as /proc writes them.
func (p *Process) ports() map[string]bool {
	sockets := map[string]bool{}
	files, _ := filepath.Glob(p.proc() + "/fd/*")
	for _, file := range files {
		if target, err := os.Readlink(file); err == nil {
			sockets[target] = true
		}
	}
	ports := map[string]bool{}
	table, _ := os.ReadFile(p.proc() + "/net/tcp") // a program that has ended has no ports
	for row := range strings.Lines(string(table)) {
		if f := strings.Fields(row); len(f) > 9 && sockets["socket:["+f[9]+"]"] {
			_, port, _ := strings.Cut(f[1], ":")
			ports[port] = true
		}
	}
	return ports
}

// Backup copies the data directory as a crash at this moment would leave it, and returns the copy's path.
func (p *Process) Backup(name string) (string, error) {
	to := filepath.Join(p.Dir, "backup-"+name)
	if err := os.RemoveAll(to); err != nil {
		return "", err
	}
	p.Freeze()
	defer p.Thaw()
	return to, os.CopyFS(to, os.DirFS(filepath.Join(p.Dir, "data")))
}

// ReplaceDisk gives a stopped program a backup as its data directory, or with "" an empty one.
func (p *Process) ReplaceDisk(backup string) error {
	data := filepath.Join(p.Dir, "data")
	if err := os.RemoveAll(data); err != nil {
		return err
	}
	if err := os.Mkdir(data, 0o700); err != nil || backup == "" {
		return err
	}
	return os.CopyFS(data, os.DirFS(backup))
}
