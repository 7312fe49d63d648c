package peer

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

type wrappedSocket struct{ net.Conn }

type wrappedStream struct{ Stream }

// More is sent than the kernel holds, so the first write is cut short and the rest queue behind it.
func TestFullSocketKeepsOrderHoweverItIsWrapped(t *testing.T) {
	t.Parallel()
	for name, wrap := range map[string]func(*Config){
		"bare": func(*Config) {},
		"tap":  func(c *Config) { c.Tap = func(_ ln.NodeID, s Stream) Stream { return wrappedStream{s} } },
		"dial": func(c *Config) {
			c.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
				socket, err := dialTCP(ctx, addr)
				return wrappedSocket{socket}, err
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			hub, phone := start(t, hubKey), start(t, phoneKey, wrap)
			near, far := connect(phone, hub, hub.addr)
			messages := numbered(1200, 10_000)
			for from, to := range map[Link]*machine{near: hub, far: phone} {
				from.Send(messages[:800]...)
				for _, m := range messages[800:] {
					from.Send(m)
				}
				require.Equal(t, messages, to.collect(len(messages)))
			}
			near.Close()
			require.Same(t, near, next[Down](phone).Link)
			require.Same(t, far, next[Down](hub).Link)
		})
	}
}
