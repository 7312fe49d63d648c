package peer

import (
	"fmt"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

// relay carries a standard or stranded peer's messages to and from the leader at addr. It holds one batch in
// each direction, so the leader's bounds and pings reach through it to the peer. After an error the peer has been sent nothing.
func (m *Manager) relay(v *visitor, addr string) error {
	home, request := addr, &lnwire.Relay{Peer: v.peer, Stranded: v.stranded}
	if through := m.siblings().Detour(v.peer); through != "" && !v.relayed {
		addr, request.Onward = through, true
	}
	leader, err := m.open(m.ctx, addr, m.identity.Public(), firstDialTimeout, request, v.init)
	if err != nil {
		return fmt.Errorf("relay to %s: %w", addr, err)
	}
	defer m.release(leader.socket)
	greeting, err := leader.Read()
	if err != nil {
		return fmt.Errorf("relay to %s: %w", addr, err)
	}
	_ = v.Write([][]byte{greeting}) // A failure ends the pipes too.
	// A live link is never this quiet in either direction: the leader pings and the peer answers.
	patience := 2 * (m.cfg.Limits.Idle + m.cfg.Limits.Pong)
	inward := make(chan struct{})
	go func() {
		defer close(inward)
		defer leader.closeWrite()
		pipe(leader, v.conn, patience, func([]byte) bool { return true })
	}()
	outward := make(chan struct{})
	var expired atomic.Bool
	if v.stranded && !v.relayed {
		defer time.AfterFunc(m.redirects.lease(v.rescues), func() {
			expired.Store(true)
			leader.Close()
		}).Stop()
	}
	go func() {
		defer close(outward)
		defer v.closeWrite()
		pipe(v.conn, leader, patience, func(message []byte) bool {
			if t, _ := lnwire.TypeOf(message); t != lnwire.TypeRelay {
				return true
			}
			if verdict, err := lnwire.Decode(message); err == nil {
				m.noteStanding(v.socket, nil, verdict.(*lnwire.Relay).Stranger)
			}
			return v.relayed
		})
		if expired.Load() {
			m.redirects.sendBack(v.peer, home, v.rescues+1, time.Now())
			_ = v.socket.SetWriteDeadline(time.Now().Add(linger))
			_ = v.send(&lnwire.Redirect{Addr: home}) // Without it, the peer comes back here.
		}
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

// pipe copies the messages that pass until either side fails or stalls.
func pipe(to, from *conn, patience time.Duration, passes func([]byte) bool) {
	var batch [][]byte
	for from.socket.SetReadDeadline(time.Now().Add(patience)) == nil {
		message, err := from.Read()
		if err != nil {
			return
		}
		if passes(message) {
			batch = append(batch, message)
		}
		if from.Ready() || len(batch) == 0 {
			continue
		}
		if to.socket.SetWriteDeadline(time.Now().Add(patience)) != nil || to.Write(batch) != nil {
			return
		}
		batch = nil
	}
}
