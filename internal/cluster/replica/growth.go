package replica

import (
	"fmt"
	"os"
	"strconv"
)

// growth is a file beside the last word, with the number of machines that the node has had, once some have been added.
// A machine that is down when it is drained has no retirement, but by this it knows that its old disk lacks its heirs.
type growth struct {
	// path is empty on a host without such memory.
	path     string
	machines int
}

func (g *growth) load(path string) {
	g.path = path
	if text, err := os.ReadFile(path); err == nil {
		g.machines, _ = strconv.Atoi(string(text))
	}
}

// noteGrowth follows the noting of the retirement. It tries again at the next call if it fails.
func (h *Host) noteGrowth(machines int) {
	g, retired := &h.growth, h.retirement.noted && h.retirement.retired
	if retired || machines <= h.cfg.machines() { // a retirement takes its place, so that the operator has one file to delete
		machines = 0
	}
	// One that has joined its groups and knows fewer has been overridden.
	if g.path == "" || machines == g.machines || machines < g.machines && !retired && !h.gossip.joined.Load() {
		return
	}
	if os.WriteFile(g.path, fmt.Append(nil, machines), 0o600) == nil {
		g.machines = machines
	}
}
