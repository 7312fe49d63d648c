package core

// Keepalive returns the packet that says, for a Core in a long Run, that its replica of a group is busy
// and not dead. It moves only timers, on which no answer rests.
func Keepalive(id GroupID) []byte { return appendHead(nil, keepalivePacket, id) }

func (s *raftGroup) onKeepalive(from int) {
	switch {
	case s.state == outside || s.sidelines(from):
	case s.leader == from:
		s.hearLeader()
	default:
		s.hearFollower(from)
	}
}
