package devnet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/internal/lab/proc"
)

const (
	pause = 200 * time.Millisecond
	// exitRetry is spliced's status for a failure that may pass.
	exitRetry = 75
)

// processes runs spliced. A machine that exits is left so: its user may have killed it on purpose.
type processes struct {
	program string
	ports   []*proc.Port
	running []*exec.Cmd
}

func (p *processes) reserve(count int) (addrs []string, err error) {
	for range count {
		port, err := proc.ReservePort()
		if err != nil {
			return nil, err
		}
		p.ports, addrs = append(p.ports, port), append(addrs, port.Addr)
	}
	return addrs, nil
}

func (p *processes) launch(dir, logPath string) error {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	c := exec.Command(p.program, "run", "--dir", dir)
	c.Env = append(os.Environ(), "XDG_STATE_HOME="+filepath.Join(filepath.Dir(logPath), "host-state"))
	c.Stderr, c.SysProcAttr = log, proc.ChildAttributes()
	if err := c.Start(); err != nil {
		return err
	}
	p.running = append(p.running, c)
	return nil
}

// run repeats a command while it says to, as it does until its node is up.
func (p *processes) run(ctx context.Context, dir string, args ...string) ([]byte, error) {
	for ; ; time.Sleep(pause) {
		out, err := exec.CommandContext(ctx, p.program, append(args, "--dir", dir)...).Output()
		failed, ok := errors.AsType[*exec.ExitError](err)
		switch {
		case !ok:
			return out, err
		case failed.ExitCode() != exitRetry:
			return nil, fmt.Errorf("spliced %s on %s: %w: %s", args[0], dir, err, bytes.TrimSpace(failed.Stderr))
		}
	}
}

func (p *processes) ask(ctx context.Context, answer proto.Message, dir string, args ...string) error {
	out, err := p.run(ctx, dir, append(args, "--json")...)
	if err != nil {
		return err
	}
	return protojson.Unmarshal(out, answer)
}

// Stop kills the nodes. Their chain ends with the devnet, so they have nothing to save.
func (p *processes) Stop() {
	for _, c := range p.running {
		_, _ = c.Process.Signal(syscall.SIGKILL), c.Wait() // It may be gone already.
	}
	for _, port := range p.ports {
		port.Close()
	}
}
