package hub

import (
	"context"
	"fmt"
	"net"
	"slices"

	"harborlane.example/spliced/internal/lab/wan"
)

// zoneOf returns the name of a machine's zone, or nothing if the hub has none.
func (c Config) zoneOf(machine int) string {
	if c.Layout.Zones == 0 {
		return ""
	}
	return fmt.Sprint("zone", machine/c.Layout.PerZone)
}

// acrossZones adds the round trip between zones to the links that this machine dials to other ones.
func (c Config) acrossZones(near wan.Dialer) wan.Dialer {
	var distance wan.Lag
	distance.Set(c.Layout.ZoneRTT / 2)
	far := distance.Dialer(near)
	return func(ctx context.Context, addr string) (net.Conn, error) {
		if c.zoneOf(slices.Index(c.MeshAddrs, addr)) == c.zoneOf(c.Self) {
			return near(ctx, addr)
		}
		return far(ctx, addr)
	}
}
