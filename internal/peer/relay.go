package peer

import (
	"fmt"
	"time"

	"harborlane.example/spliced/internal/lnwire"
)

// relay carries a standard peer's messages to and from the leader at addr. It holds one batch in
// each direction, so the leader's bounds and pings reach through it to the peer.
func (m *Manager) relay(v *visitor, addr string) error {
	request := &lnwire.Relay{Peer: v.peer}
	if through := m.siblings().Detour(v.peer); through != "" && !v.relayed {
		addr, request.Onward = through, true
	}
	leader, err := m.open(m.ctx, addr, m.identity.Public(), firstDialTimeout, request, v.init)
	if err != nil {
		return fmt.Errorf("relay to %s: %w", addr, err)
	}
	defer m.release(leader.socket)
	// A live link is never this quiet in either direction: the leader pings and the peer answers.
	patience := 2 * (m.cfg.Limits.Idle + m.cfg.Limits.Pong)
	inward := make(chan struct{})
	go func() {
		defer close(inward)
		pipe(leader, v.conn, patience)
	}()
	outward := make(chan struct{})
	go func() {
		defer close(outward)
		pipe(v.conn, leader, patience)
	}()
	// When one direction ends, the other may still have last words to carry.
	select {
	case <-inward:
		sleep(linger, outward, nil)
	case <-outward:
		sleep(linger, inward, nil)
	}
	v.Close()
	leader.Close()
	<-inward
	<-outward
	return nil
}

// pipe copies messages until either side fails or stalls, and then passes the end on.
func pipe(to, from *conn, patience time.Duration) {
	defer to.closeWrite()
	var batch [][]byte
	for from.socket.SetReadDeadline(time.Now().Add(patience)) == nil {
		message, err := from.Read()
		if err != nil {
			return
		}
		batch = append(batch, message)
		if from.Ready() {
			continue
		}
		if to.socket.SetWriteDeadline(time.Now().Add(patience)) != nil || to.Write(batch) != nil {
			return
		}
		batch = nil
	}
}
