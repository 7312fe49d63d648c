package chain

import (
	"context"
	"net"
	"net/http/httptrace"
	"time"
)

// toldLately is how long a server's word on the time counts.
const toldLately = time.Minute

// toldDate is the time by a server's clock, and when we heard it.
type toldDate struct{ date, at time.Time }

// noteDate takes the time at which we asked, so that neither a slow answer nor a sleep can pass for a fast clock.
func (r *RPC) noteDate(asked, theirs time.Time) {
	r.ahead.Store(int64(asked.Round(0).Sub(theirs)))
	r.told.Store(&toldDate{theirs, time.Now()})
}

// locating has a request note whether the server is apart.
func (r *RPC) locating(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		ours, isTCP := got.Conn.LocalAddr().(*net.TCPAddr)
		theirs, _ := got.Conn.RemoteAddr().(*net.TCPAddr)
		r.apart.Store(isTCP && !ours.IP.Equal(theirs.IP))
	}})
}

// ServersDate returns the time by the clock of the server in use, and false unless that has lately told it. A server on
// this host does not count, since it has our clock.
func (c *Client) ServersDate() (time.Time, bool) {
	active, _ := c.rpc.current()
	told := active.told.Load()
	if told == nil || !active.apart.Load() || time.Since(told.at) > toldLately {
		return time.Time{}, false
	}
	return told.date.Add(time.Since(told.at)), true
}
