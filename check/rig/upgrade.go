package rig

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
)

var releaseNumber = regexp.MustCompile(`version (\d+\.\d+\.\d+)`)

// EarlierRelease returns the number of the release that the nodes begin on, if that is an earlier one.
func (r *Rig) EarlierRelease() (string, error) {
	if r.config.From == "" {
		return "", nil
	}
	out, err := exec.Command(filepath.Join(r.config.From, "spliced"), "--version").Output()
	if err != nil {
		return "", fmt.Errorf("the version of the earlier release: %w", err)
	}
	if match := releaseNumber.FindSubmatch(out); match != nil {
		return string(match[1]), nil
	}
	return "", fmt.Errorf("the earlier release must be 0.4.0 or later, and says %q", out)
}

// Outdated reports whether the process still has the earlier release.
func (p *Process) Outdated() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.outdated
}

// Outdated reports whether any of the node's machines still has the earlier release.
func (n *Node) Outdated() bool { return slices.ContainsFunc(n.Machines, (*Process).Outdated) }

// Light reports whether the process reads the chain through Electrum.
func (p *Process) Light() bool { return p.electrum != "" && !p.Outdated() }

// Upgrade has a stopped process run this release from its next start. A phone that is to be light becomes so now.
func (r *Rig) Upgrade(p *Process) error {
	p.mu.Lock()
	p.outdated, p.command[0] = false, filepath.Join(r.config.Bin, "spliced")
	p.mu.Unlock()
	if p.Light() {
		return r.configure(p)
	}
	return nil
}
