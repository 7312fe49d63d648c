package electrum

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bytes"

	"harborlane.example/spliced/internal/lab/simchain"
)

// misasking is a link on which the server answers another question than the one that it is asked.
type misasking struct {
	net.Conn
	from, to string
}

func (m misasking) Write(data []byte) (int, error) {
	_, err := m.Conn.Write(bytes.ReplaceAll(data, []byte(m.from), []byte(m.to)))
	return len(data), err
}

func TestAQuickLiarDoesNotPlaceABirthdayLate(t *testing.T) {
	inWorld(t, func(w *world) {
		time.Sleep(time.Hour)
		born := time.Now().Add(-time.Minute)
		w.mine(50)
		w.cfg.Servers[hubs].Independent = true
		w.link(hubs, func(c net.Conn) net.Conn { return misasking{c, fmt.Sprintf("[%d,1]", w.sim.Tip().Height), "[1,1]"} })
		w.delay(independent, "", 500*time.Millisecond)
		w.start()
		defer w.stop()
		require.EqualValues(w, simchain.StartHeight+1-12, w.client.HeightSince(w.Context(), born))
	})
}
