package replica

import (
	"math/bits"
	"sync"

	"harborlane.example/spliced/internal/cluster/mesh"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/sys/poison"
)

// maxQueuedPackets is how many bytes from other machines may wait for a worker before more are dropped.
const maxQueuedPackets = 64 << 20

// received is a packet that waits for a worker. Its memory is used again as soon as the Core has seen it.
type received struct {
	worker *worker
	from   int
	packet []byte
	// home is where it goes then, or nil if the packet is too long to be worth a copy.
	home *sync.Pool
}

// spareReceived has room for packets of up to 2^i bytes at i.
var spareReceived [bits.UintSize]sync.Pool

func newReceived(packet []byte) *received {
	if len(packet) > mesh.MaxLent {
		return &received{packet: packet}
	}
	class := bits.Len(uint(len(packet) - 1))
	r, _ := spareReceived[class].Get().(*received)
	if r == nil {
		r = &received{packet: make([]byte, 0, 1<<class), home: &spareReceived[class]}
	}
	r.packet = append(r.packet, packet...)
	return r
}

func (r *received) Enter(c *core.Core) {
	r.worker.packetBytes.Add(-int64(len(r.packet)))
	c.Receive(r.from, r.packet)
	if r.home != nil {
		poison.Bytes(r.packet)
		r.worker, r.packet = nil, r.packet[:0]
		r.home.Put(r)
	}
}

// receive takes a packet that names a group, as the mesh has lent it.
func (w *worker) receive(from int, packet []byte) {
	if w.packetBytes.Load() > maxQueuedPackets {
		return
	}
	w.packetBytes.Add(int64(len(packet)))
	r := newReceived(packet)
	r.worker, r.from = w, from
	if core.ForApp(packet) {
		w.offer(r)
	} else {
		w.Resume(r)
	}
}
