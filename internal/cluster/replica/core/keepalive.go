package core

// Keepalive returns the packet that says, for a Core in a long Run or Step, that its replica of a group is busy
// and not dead. It moves only timers, on which no answer rests.
func Keepalive(id GroupID) []byte { return appendHead(nil, keepalivePacket, id) }

func (s *raftGroup) keepAlive() {
	for _, machine := range s.membership.Members() {
		if machine != s.core.Self {
			s.core.outbox.add(machine, Keepalive(s.id))
		}
	}
}

func (s *raftGroup) onKeepalive(from int) {
	switch {
	case s.state == outside || s.sidelines(from):
	case s.leader == from:
		s.hearLeader()
	default:
		s.hearFollower(from)
	}
}
