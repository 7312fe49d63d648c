package mesh

import (
	"bufio"
	"encoding/binary"
	"slices"
)

// Two machines that both reach a third can talk. Each echo lists the machines that its sender has links to. While
// a link is down or avoided, its messages go through the first machine that lists the far end, and through no other.

// appendEcho appends the count of alive frames, the number of links that are up, and their machines.
func (m *Mesh) appendEcho(data []byte, alive uint64) []byte {
	var linked []int
	for l := range m.allLinks {
		if l.isUp() {
			linked = append(linked, l.machine)
		}
	}
	data = binary.AppendUvarint(binary.AppendUvarint(data, alive), uint64(len(linked)))
	for _, machine := range linked {
		data = binary.AppendUvarint(data, uint64(machine))
	}
	return data
}

func (l *link) readEcho(in *bufio.Reader) error {
	alive, err := binary.ReadUvarint(in)
	if err != nil {
		return err
	}
	count, err := readMachine(in)
	var onward []int
	for ; count > 0 && err == nil; count-- {
		var machine int
		machine, err = readMachine(in)
		onward = append(onward, machine)
	}
	if err == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.onward = onward
		l.lag.acknowledge(alive)
	}
	return err
}

func (m *Mesh) allLinks(yield func(*link) bool) {
	for machine := range m.listed.Load() {
		if l := m.links[machine].Load(); l != nil && !yield(l) {
			return
		}
	}
}

// path returns the link on which messages for a machine leave. If there is no way, it is one that drops them.
func (m *Mesh) path(to int) (*link, route) {
	own := m.link(to)
	if own.prompt() {
		return own, route{}
	}
	best, r := own, route{}
	for l := range m.allLinks {
		switch {
		case !l.leadsTo(to):
		case l.prompt():
			return l, route{passOn, to}
		case !best.isUp():
			best, r = l, route{passOn, to}
		}
	}
	return best, r
}

func (l *link) leadsTo(machine int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.up && slices.Contains(l.onward, machine)
}

// Detour returns the machine through which another is reached, if the link to that is down or avoided, and there is one.
func (m *Mesh) Detour(to int) (through int, ok bool) {
	l, r := m.path(to)
	return l.machine, r.kind == passOn
}

// take acts on a frame that came over a machine's own link.
func (m *Mesh) take(from int, r route, message []byte) {
	switch {
	case r.kind == direct:
		m.Receive(from, message)
	case r.kind == alive || r.machine == m.Self:
	case r.kind == passOn:
		l := m.link(r.machine)
		l.queue(route{passedOn, from}, [][]byte{message}, l.ready)
	default:
		l := m.link(r.machine)
		l.hear()
		l.hungUp.Store(false)
		m.Receive(r.machine, message)
	}
}
