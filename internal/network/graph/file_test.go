package graph

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

func inFile(path string) func(*Config) { return func(cfg *Config) { cfg.File = path } }

func TestARestartReadsTheFileAndDropsWhatClosedMeanwhile(t *testing.T) {
	inWorld(t, func(w *world) {
		path, channels, theirs := filepath.Join(w.TempDir(), "gossip"), w.line(300), w.start(as(alice))
		w.teach(theirs, channels...)
		g := w.start(inFile(path))
		join(g, theirs)
		w.wait(time.Minute)
		g.Close()
		written, err := os.ReadFile(path)
		require.NoError(w, err)

		w.mine(channels[0])
		g = w.start(inFile(path))
		w.wait(0)
		require.True(w, g.Status().Synced)
		require.Equal(w, theirs.Status().Size, g.Status().Size)
		w.wait(time.Minute)
		require.Equal(w, all(theirs)[1:], all(g))
		again, err := os.ReadFile(path)
		require.NoError(w, err)
		require.True(w, bytes.Equal(written, again), "what was read is not written again")
	})
}

func TestARestartKeepsAChannelThatMayBeSplicing(t *testing.T) {
	inWorld(t, func(w *world) {
		path, channels := filepath.Join(w.TempDir(), "gossip"), w.line(2)
		g := w.start(inFile(path))
		w.teach(g, channels...)
		w.wait(time.Minute)
		w.mine(channels[0])
		require.NoError(w, os.Remove(path)) // It is then written anew, in another order.
		w.wait(time.Minute)
		before := all(g)
		g.Close()
		w.locked(func() { w.readers = nil })
		g = w.start(inFile(path))
		w.wait(time.Minute)
		require.Len(w, before, 2)
		require.Equal(w, before, all(g))
		for range spentDepth {
			w.mine()
		}
		require.Equal(w, []ln.ShortID{channels[1].ID}, idsOf(g))
	})
}

func TestAFileThatIsLostOrDamagedReturns(t *testing.T) {
	for name, harm := range map[string]func(path string) error{
		"deleted":   os.Remove,
		"cut short": func(path string) error { return os.Truncate(path, 200_000) },
		"garbled": func(path string) error {
			data, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			data[len(data)-1000]++
			return os.WriteFile(path, data, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				path, theirs := filepath.Join(w.TempDir(), "gossip"), w.start(as(alice))
				w.teach(theirs, w.line(300)...)
				for run := range 2 {
					g := w.start(inFile(path))
					join(g, theirs)
					w.wait(time.Minute)
					g.Close()
					if run == 0 {
						require.NoError(w, harm(path))
					}
				}
				g := w.start(inFile(path))
				w.wait(time.Second)
				requireSame(w, theirs, g)

				require.NoError(w, os.Remove(path), "also under a machine that is running")
				g.Close()
				g = w.start(inFile(path))
				w.wait(time.Second)
				requireSame(w, theirs, g)
			})
		})
	}
}

func TestTheFileDoesNotGrowWithOutdatedMessages(t *testing.T) {
	inWorld(t, func(w *world) {
		path, c := filepath.Join(w.TempDir(), "gossip"), w.line(1)[0]
		g := w.start(inFile(path))
		w.teach(g, c)
		for range 60 {
			g.Announce(c.Update(0, time.Now(), 1, func(m *lnwire.ChannelUpdate) { m.Extra = []lnwire.Record{{Type: 1, Value: make([]byte, 50_000)}} }))
			w.wait(time.Minute)
			info, err := os.Stat(path)
			require.NoError(w, err)
			require.Less(w, int(info.Size()), fileSlack+200_000)
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	var seed bytes.Buffer
	_, err := writeFrame(&seed, &chunk{Records: []record{{Message: []byte{1, 0}}}})
	require.NoError(f, err)
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if size, err := readFrame(bytes.NewReader(data), new(chunk)); err == nil {
			require.LessOrEqual(t, size, len(data))
		}
	})
}
