package replica

import (
	"cmp"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/store"
)

const (
	// scrubRate is in bytes a second. It covers 90 GB a day, and is too little for payments to notice.
	scrubRate = 1 << 20
	// repairEvery is how often a repair is carried on, and the scrubber looks for reads that have met damage.
	repairEvery = 100 * time.Millisecond
	// scrubSlice is how much it reads between two rests of that length.
	scrubSlice = scrubRate / int(time.Second/repairEvery)
	// repairPatience is how long emptied replicas wait for the others that share their damage. Each of those gets three tries.
	repairPatience = 15 * time.Second
)

// scrub reads the stored state over and over. Nothing else reads a follower's, so damage there would otherwise show only at
// a failover, when the group can least spare the replica. On a single machine it would show when a penalty needs the row.
func (h *Host) scrub() {
	scrubber := &store.Scrubber{DB: h.db}
	var unpaid int
	scrubber.Pace = func(bytes int) {
		h.meter.ScrubbedBytes.Add(int64(bytes))
		for unpaid += bytes; unpaid >= scrubSlice; unpaid -= scrubSlice {
			if !scrubber.Urgent() {
				h.rest(repairEvery)
			}
		}
	}
	// No read of a single machine's waits for the scrubber, and a phone must not be woken for it.
	lookEvery := repairEvery
	if !h.cfg.clustered() {
		lookEvery = h.cfg.ScrubRest
		h.rest(lookEvery)
	}
	var restsUntil time.Time
	for !h.stopped() {
		var err error
		switch {
		case !scrubber.Idle():
			err = h.scrubTable(scrubber)
			restsUntil = time.Now().Add(h.cfg.ScrubRest)
		case time.Now().After(restsUntil):
			err = cmp.Or(h.scrubSmallFiles(), h.scrubManifest(scrubber), scrubber.BeginPass())
			restsUntil = time.Now().Add(h.cfg.ScrubRest)
		default:
			h.rest(lookEvery)
		}
		if err != nil { // It says nothing of the data, as when descriptors have run out.
			h.cfg.Log.Warn("could not check the stored state", "error", err)
			h.rest(h.cfg.ScrubRest)
		}
	}
}

func (h *Host) scrubTable(scrubber *store.Scrubber) error {
	_, known := h.db.Damage()
	path, err := scrubber.Next()
	switch {
	case path == "":
	case !h.cfg.clustered():
		h.meter.DamageFound.Add(1)
		h.cfg.Log.Error("a table is damaged, and this node stops when it has to read that part; close its channels while it still runs", "file", path)
	case !known:
		h.cfg.Log.Error("a table is damaged", "file", path)
	}
	return err
}

func (h *Host) scrubManifest(scrubber *store.Scrubber) error {
	path, err := scrubber.CheckManifest()
	if path != "" {
		remedy := "close this node's channels while it still runs"
		if h.cfg.clustered() {
			remedy = h.remedy()
		}
		h.meter.DamageFound.Add(1)
		h.cfg.Log.Error("the store's list of tables is damaged, so the next start may be refused; "+remedy, "file", path)
	}
	return err
}

func (h *Host) scrubSmallFiles() error {
	if !h.cfg.clustered() { // A new label would pass for a restore.
		return nil
	}
	damaged, err := h.dir.Mend()
	for _, name := range damaged {
		h.meter.DamageFound.Add(1)
		h.cfg.Log.Error("a file was damaged, and has been written again", "file", name)
	}
	return err
}

// rest reports false if the Host has stopped.
func (h *Host) rest(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-h.stopping:
		return false
	}
}

// keepRepairing has the damaged groups discarded, cuts the damage out, and lets them be copied again.
func (h *Host) keepRepairing() {
	for known := false; h.rest(repairEvery); {
		groups, some := h.db.Damage()
		if !some {
			continue
		}
		if !known {
			known = true
			h.meter.DamageFound.Add(1)
			h.cfg.Log.Error("this machine's stored state is damaged, and will be copied from the others", "groups", groups)
		}
		// The damage can be cut out only as a whole, and an emptied replica has no vote. So none goes before all can.
		if !h.inEvery(groups, (*core.Core).CanSpare) {
			continue
		}
		done, err := h.repair(repairPatience)
		if err != nil {
			h.stop(fmt.Errorf("cutting out the damage: %w; %s", err, h.remedy()))
		}
		known = !done
	}
}

// repair leaves no replica emptied, even if it gives up. Two machines could otherwise wait for each other for good.
func (h *Host) repair(patience time.Duration) (done bool, err error) {
	var groups []uint64
	for deadline := time.Now().Add(patience); !done && time.Now().Before(deadline) && h.rest(repairEvery); {
		if groups, _ = h.db.Damage(); !h.inEvery(groups, (*core.Core).Discard) {
			continue
		}
		if done, err = h.db.Excise(groups); err != nil {
			return false, err
		}
	}
	for !h.inEvery(groups, (*core.Core).Refill) && h.rest(repairEvery) {
	}
	return done, nil
}

// inEvery runs do on the worker of each group in turn. It reports whether all gave true, and the Host is still running.
func (h *Host) inEvery(groups []uint64, do func(*core.Core, GroupID) bool) bool {
	all := true
	for _, number := range groups {
		id := core.GroupNumbered(number)
		if !h.worker(id).ask(func(c *core.Core) { all = do(c, id) && all }) {
			return false
		}
	}
	return all && !h.stopped()
}
