package lanes

import (
	"encoding/binary"
	"sync/atomic"
)

// A key that is multiplied often gets a wideTable, which saves all the doublings. See journal/busy-keys.md.
const (
	// A table takes 26 kB, so all of them take 54 MB at the most.
	busySlots = 2048
	// A key gets its table once it has been used busyAfter times more than all the others of its slot.
	// Its lead stops growing at mostLead, so that a key that is no longer used soon gives way.
	busyAfter = 96
	mostLead  = 255
)

// busyKeys is shared by all cores with no lock. A table names its point, so a race costs only time.
type busyKeys [busySlots]struct {
	// leader is some bits of the key that is used most, over a byte that holds its lead.
	leader atomic.Uint64
	table  atomic.Pointer[keyTable]
}

type keyTable struct {
	of   [33]byte
	rows wideTable
}

// tableFor counts a use of a valid term's point, and returns its table if it has earned one.
func (m *Machine) tableFor(t *Term) wideTable {
	slot := &m.busy[binary.LittleEndian.Uint16(t.Point[1:])%busySlots]
	tag, leader := binary.LittleEndian.Uint64(t.Point[3:])&^mostLead, slot.leader.Load()
	switch lead := leader & mostLead; {
	case leader-lead == tag && lead < mostLead:
		slot.leader.Store(leader + 1)
	case leader-lead == tag:
	case lead > 0:
		slot.leader.Store(leader - 1)
		return nil
	default:
		slot.leader.Store(tag + 1)
		slot.table.Store(nil)
		return nil
	}
	table := slot.table.Load()
	if table == nil && leader&mostLead >= busyAfter {
		table = &keyTable{t.Point, m.makeWideTable(&t.value, pointLadder)}
		slot.table.Store(table)
	}
	if table == nil || table.of != t.Point {
		return nil
	}
	return table.rows
}

// scaleBusy is scale for terms that have tables.
func (m *Machine) scaleBusy(terms []*Term) {
	apart := len(terms) <= m.half()
	for l := range m.width {
		m.total.set(l, &infinity)
		m.tables[l] = terms[0].table
	}
	for l, t := range terms {
		m.tables[l] = t.table
		if apart {
			m.tables[m.half()+l] = t.table
		}
		m.setDigits(&m.publicDigits, l, pointLadder, t.Factor, apart)
	}
	m.addHalves(m.addWideRows, pointLadder, &m.publicDigits, apart)
	for l, t := range terms {
		t.value = m.total.lane(l)
	}
}
