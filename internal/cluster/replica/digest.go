package replica

import (
	"math/rand/v2"
	"slices"
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/cluster/store"
)

// A machine digests digestSlice bytes in each digestEvery, which is 4 MiB a second. The size of a slice is part of the digest.
const digestSlice, digestEvery = 256 << 10, time.Second / 16

// digestJob is a group's rows, as they were after an entry that its leader has named.
type digestJob struct {
	rows *store.Pinned
	done func(sum core.Digest, ok bool)
}

func (h *Host) queueDigest(rows *store.Pinned, done func(core.Digest, bool)) {
	if !h.digests.put(digestJob{rows, done}) {
		rows.Close()
	}
}

// keepComparing digests what the leaders ask for. When it has rested, it asks that of the next group that leads here.
func (h *Host) keepComparing() {
	defer func() {
		for _, job := range h.digests.close() {
			job.rows.Close()
		}
	}()
	ticker := time.NewTicker(h.cfg.CompareEvery)
	defer ticker.Stop()
	var last *GroupID
	for {
		select {
		case <-h.digests.ready:
			began := time.Now()
			for _, job := range h.digests.take(nil) {
				job.done(h.digest(job))
			}
			if time.Since(began) > h.cfg.CompareEvery/2 { // Large groups must not keep the disk busy for good.
				ticker.Reset(h.cfg.CompareEvery)
			}
		case <-ticker.C:
			// A fixed period could keep step with the heartbeats and the other machines, so that some digest is late every time.
			ticker.Reset(h.cfg.CompareEvery*3/4 + rand.N(h.cfg.CompareEvery/2))
			if next := h.leadAfter(last); next != nil {
				last = next
				h.worker(*next).Resume(core.Chore(func(c *core.Core) { c.Compare(*next) }))
			}
		case <-h.stopping:
			return
		}
	}
}

// leadAfter takes the groups that lead here in turn, or returns nil if there is none. The first is random, so that a machine
// which restarts often gets to all of them too.
func (h *Host) leadAfter(last *GroupID) *GroupID {
	var all []GroupID
	h.leaders.Range(func(id, machine any) bool {
		if machine == h.cfg.Self {
			all = append(all, id.(GroupID))
		}
		return true
	})
	if len(all) == 0 {
		return nil
	}
	if last == nil {
		return &all[rand.N(len(all))]
	}
	slices.SortFunc(all, GroupID.Compare)
	return &all[max(0, slices.IndexFunc(all, func(id GroupID) bool { return id.Compare(*last) > 0 }))]
}

func (h *Host) digest(job digestJob) (core.Digest, bool) {
	defer job.rows.Close()
	return core.DigestRows(job.rows, digestSlice, func() bool { return h.rest(digestEvery) })
}
