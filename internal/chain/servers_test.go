package chain_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
)

func (r *rig) mine(n int) {
	for range n {
		r.Mine(epoch)
	}
}

func sees(t *testing.T, c *chain.Client, want chain.UnsyncedCause) (s chain.Sight) {
	t.Helper()
	require.Eventually(t, func() bool { s = c.Lookout().Sight(time.Now()); return s.ChainUnsynced == want }, patience, time.Millisecond)
	return s
}

type writerFunc func([]byte)

func (f writerFunc) Write(p []byte) (int, error) { f(p); return len(p), nil }

func TestDialWaitsOutAWarmUp(t *testing.T) {
	r := newRig(t, 1)
	f := chaintest.NewFaulty(t, r.url)
	f.Set(chaintest.Fault{WarmingUp: true})
	warned := false
	log := slog.New(slog.NewTextHandler(writerFunc(func([]byte) { warned = true; f.Set(chaintest.Fault{}) }), nil))
	require.Equal(t, r.Tip(), dial(t, chain.Config{URL: f.URL, Log: log}).Tip())
	require.True(t, warned)
}

func TestAWarmUpMayComeAsAnHTTPError(t *testing.T) {
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"result":null,"error":{"code":-28,"message":"Verifying blocks"},"id":null}`, http.StatusInternalServerError)
	}))
	defer s.Close()
	require.True(t, chain.HasCode(chain.NewRPC(s.URL, "", "").Call(t.Context(), nil, "getblockcount"), chain.CodeWarmingUp))
}

func TestTheClientNoticesWhatIsWrongWithItsServer(t *testing.T) {
	for name, test := range map[string]struct {
		fault        chaintest.Fault
		want         chain.UnsyncedCause
		wantInReason string
	}{
		"down":                    {chaintest.Fault{Down: true}, chain.Silent, "fails"},
		"warming up":              {chaintest.Fault{WarmingUp: true}, chain.Silent, "Loading block index"},
		"syncing":                 {chaintest.Fault{Syncing: true}, chain.Syncing, "syncing"},
		"pruned":                  {chaintest.Fault{Pruned: true}, chain.Starved, "pruned data"},
		"corrupt":                 {chaintest.Fault{Corrupt: flipLastBit}, chain.Starved, "is corrupt"},
		"forbids blocks":          {chaintest.Fault{Forbids: "getblock"}, chain.Starved, "to call getblock (HTTP status 403)"},
		"forbids part of a batch": {chaintest.Fault{Forbids: "getblockchaininfo"}, chain.Silent, "to call getblockchaininfo (HTTP status 403)"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1)
			f, old := chaintest.NewFaulty(t, r.url), r.Tip()
			if test.fault.Syncing {
				// It falls behind before the first poll, or one could find it syncing with no block missing, which has another reason.
				test.fault.StuckAt = old
				f.Set(chaintest.Fault{StuckAt: old})
				r.mine(10)
			}
			c := dial(t, chain.Config{URL: f.URL})
			require.Equal(t, old, c.Tip())
			f.Set(test.fault)
			r.mine(10)
			wait := c.Lookout().Await(old.Height + 1)
			c.Next(old, func(*chain.Block) { wait.End(true) })
			require.Contains(t, sees(t, c, test.want).Reason, test.wantInReason)
			f.Set(chaintest.Fault{})
			sees(t, c, "")
			require.Equal(t, r.Tip(), c.Tip())
		})
	}
}

// A phone can be put away a moment after its app has started.
func TestASuspensionRightAfterDialIsNoticed(t *testing.T) {
	c, err := chain.Dial(t.Context(), chain.Config{URL: newRig(t, 0).url, Poll: time.Hour})
	require.NoError(t, err)
	defer c.Close()
	resumed := time.Now().Add(time.Hour)
	require.Equal(t, resumed, c.Lookout().Sight(resumed).Awake)
}

func TestAServerThatIsDownDoesNotPassForPruned(t *testing.T) {
	server := chaintest.NewFaulty(t, newRig(t, 0).url)
	c, err := chain.Dial(t.Context(), chain.Config{URL: server.URL, Poll: time.Hour})
	require.NoError(t, err)
	defer c.Close()
	tip := c.Tip().Height
	for pruned, want := range map[bool]int32{false: tip, true: tip + 1} {
		server.Set(chaintest.Fault{Pruned: pruned})
		first, err := c.FirstServed(t.Context(), tip, tip+1)
		require.NoError(t, err)
		require.Equal(t, want, first)
	}
	server.Set(chaintest.Fault{Down: true})
	_, err = c.FirstServed(t.Context(), tip, tip+1)
	require.Error(t, err)
}

func TestAFallbackTakesOver(t *testing.T) {
	for name, fault := range map[string]func(tip chain.Cursor) chaintest.Fault{
		"down":    func(chain.Cursor) chaintest.Fault { return chaintest.Fault{Down: true} },
		"hung":    func(chain.Cursor) chaintest.Fault { return chaintest.Fault{Hung: true} },
		"pruned":  func(chain.Cursor) chaintest.Fault { return chaintest.Fault{Pruned: true} },
		"corrupt": func(chain.Cursor) chaintest.Fault { return chaintest.Fault{Corrupt: flipLastBit} },
		"stalled": func(tip chain.Cursor) chaintest.Fault { return chaintest.Fault{StuckAt: tip} },
		"syncing": func(tip chain.Cursor) chaintest.Fault { return chaintest.Fault{StuckAt: tip, Syncing: true} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1)
			first, second, at := chaintest.NewFaulty(t, r.url), chaintest.NewFaulty(t, r.url), r.Tip()
			c := dial(t, chain.Config{URL: first.URL, Fallbacks: []chain.Server{{URL: second.URL}}})
			// And back again.
			for _, failing := range []*chaintest.Faulty{first, second} {
				failing.Set(fault(at))
				for r.mine(5); at != r.Tip(); {
					at = next(t, c, at).Cursor
				}
				sees(t, c, "")
				failing.Set(chaintest.Fault{})
			}
			require.NoError(t, broadcast(t, c, chaintest.Spend(r.coins, worth/2)))
		})
	}
}

func TestDialNeedsOnlyOneServer(t *testing.T) {
	r := newRig(t, 1)
	first := chaintest.NewFaulty(t, r.url)
	first.Set(chaintest.Fault{Down: true})
	require.Equal(t, r.Tip(), dial(t, chain.Config{URL: first.URL, Fallbacks: []chain.Server{{URL: r.url}}}).Tip())
}

// All that a stalled server says is true of some moment, also to a node that has only just started.
func TestAChainThatKeptAPaceMayNotStop(t *testing.T) {
	for stopped, want := range map[time.Duration]chain.UnsyncedCause{0: "", 2 * time.Minute: chain.Stale, 48 * time.Hour: chain.Stale} {
		r := newRig(t, 1)
		for i := range 40 {
			r.Mine(time.Now().Add(time.Duration(i-39)*3*time.Second - stopped))
		}
		c := dial(t, chain.Config{URL: r.url, Paced: true})
		require.Equal(t, want, c.Lookout().Sight(time.Now()).ChainUnsynced, stopped)
		r.Mine(time.Now())
		sees(t, c, "")
	}
}
