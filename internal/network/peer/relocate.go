package peer

// Relocate ends the links of peers whose shards no longer lead here. A shard that loses its lead closes
// its own, so this is for one that is stuck, and whose peers' pings would go on being answered.
func (m *Manager) Relocate() {
	m.visitLinks(func(s *session) {
		if here, _ := m.cfg.Locate(s.peer); !here {
			s.end(errElsewhere, linger)
		}
	})
}
