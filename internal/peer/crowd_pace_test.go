package peer

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/noise"
	"harborlane.example/spliced/internal/sys/socket"
)

func TestHandshakesSpeedUpOnlyWhileTheShardsKeepUp(t *testing.T) {
	t.Parallel()
	s, now := newSlowStart(1), time.Unix(1e9, 0)
	inASecond := func(linksTake time.Duration) (handshakes int) {
		for end := now.Add(time.Second); now.Before(end); handshakes++ {
			now = now.Add(s.delay(now))
			s.observe(linksTake)
		}
		return handshakes
	}
	require.InDelta(t, leastHandshakeRate+handshakeBurst, inASecond(2*promptAdmission), 2)
	require.Greater(t, inASecond(promptAdmission/2), 2*leastHandshakeRate)
	inASecond(2 * promptAdmission)
	require.Less(t, inASecond(2*promptAdmission), leastHandshakeRate*11/10)
	inASecond(0)
	now = now.Add(time.Minute)
	require.InDelta(t, leastHandshakeRate+handshakeBurst, inASecond(2*promptAdmission), 2, "the next crowd starts slowly too")
}

func TestThePeersOfACrowdedMachineSpreadTheirDials(t *testing.T) {
	t.Parallel()
	hub, phone := NewManager(Config{Key: secret(hubKey)}), NewManager(Config{Key: secret(phoneKey)})
	longestDelay := func(linksPerCore int, heirs lnwire.Heirs, signedAgo time.Duration) time.Duration {
		hub.linked.Store(int64(linksPerCore * cores()))
		told, err := lnwire.Decode(lnwire.Encode(nil, hub.withSpread(heirs)))
		require.NoError(t, err)
		s := &session{m: phone, dialled: true, life: liveness{wary: newWariness(0, 0)}}
		s.learnHeirs(told.(*lnwire.Heirs))
		delays := make([]time.Duration, 1000)
		for i := range delays {
			s.life.heard, s.life.wary.lastSigned = time.Now(), time.Now().Add(-signedAgo)
			delays[i] = s.redialDelay()
		}
		slices.Sort(delays)
		return delays[990] // The test may have been held up in a few.
	}
	const about = float64(500 * time.Millisecond)
	require.Zero(t, longestDelay(100, lnwire.Heirs{}, 2*time.Second), "a few peers need no spreading")
	require.InDelta(t, 4*time.Second, longestDelay(2000, lnwire.Heirs{}, 2*time.Second), about)
	require.InDelta(t, longestSpread, longestDelay(50_000, lnwire.Heirs{}, 2*time.Second), about)
	require.Less(t, longestDelay(2000, lnwire.Heirs{}, 10*time.Millisecond), time.Second, "a busy link")
	require.Zero(t, longestDelay(2000, lnwire.Heirs{CutOff: true}, 2*time.Second), "a handover")
}

// scriptedCaller is a socket that has sent some bytes, and has then hung up or is waiting.
type scriptedCaller struct {
	socket.Conn
	sent, answer bytes.Buffer
	hungUp       bool
}

func (c *scriptedCaller) Read(p []byte) (int, error)  { return c.sent.Read(p) }
func (c *scriptedCaller) Write(p []byte) (int, error) { return c.answer.Write(p) }
func (*scriptedCaller) SetDeadline(time.Time) error   { return nil }

func (c *scriptedCaller) TryRead([]byte) (int, error) {
	if c.hungUp {
		return 0, io.EOF
	}
	return 0, nil
}

func TestACallerThatHasHungUpGetsNoHandshake(t *testing.T) {
	t.Parallel()
	hub := NewManager(Config{Key: secret(hubKey)})
	for _, hungUp := range []bool{false, true} {
		dialled := new(scriptedCaller)
		_, err := noise.NewIdentity(secret(phoneKey)).Initiate(dialled, hub.identity.Public())
		require.ErrorIs(t, err, io.EOF)
		c := &scriptedCaller{sent: dialled.answer, hungUp: hungUp}
		require.Error(t, hub.identify(&visitor{conn: &conn{socket: c}}))
		require.Equal(t, hungUp, c.answer.Len() == 0)
	}
}
