package drive

import (
	"context"
	"sync"
	"time"
)

const (
	floodTime    = 12 * time.Second
	floodClients = 300
)

// overloads reports whether a round begins with an overload. The shortest run leaves it out.
func (c Config) overloads(round int) bool { return round%4 == 0 && c.Rounds > 1 && c.Hosts == nil }

// overload starves every machine of the hub, while more clients pay as fast as they are answered.
func (c client) overload() {
	ctx, stop := context.WithTimeout(c.ctx, floodTime)
	defer stop()
	var running sync.WaitGroup
	defer running.Wait()
	for _, machine := range c.serving(c.rig.Hub) {
		v := victim{c.fork(""), c.rig.Hub, machine}
		running.Go(func() { v.starve(ctx, "overload", 150*time.Millisecond, 10*time.Millisecond) })
	}
	for range floodClients {
		payer := c.fork("")
		running.Go(func() {
			for sleep(ctx, payer.between(0, 200*time.Millisecond)) {
				payer.fork(c.name("pay")).payOnce()
			}
		})
	}
}
