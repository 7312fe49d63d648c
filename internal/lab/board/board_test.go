package board

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const words Log[string] = "words"

func serve(t *testing.T, handler http.Handler) *Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return NewClient(server.Listener.Addr().String(), "run")
}

func TestFirstPostStandsAndReadersWaitForIt(t *testing.T) {
	c, ctx := serve(t, NewServer("run")), t.Context()
	var readers errgroup.Group
	var awaited string
	var gathered, followed []string
	enough := errors.New("enough")
	readers.Go(func() (err error) { awaited, err = words.Await(ctx, c, "a/b c"); return err })
	readers.Go(func() (err error) { gathered, err = words.Gather(ctx, c, 2); return err })
	readers.Go(func() error {
		return words.Follow(ctx, c, func(word string) error {
			if followed = append(followed, word); len(followed) == 2 {
				return enough
			}
			return nil
		})
	})
	require.NoError(t, words.Post(ctx, c, 1, "one"))
	require.NoError(t, words.Of(1).Post(ctx, c, 1, "elsewhere"))
	stands, err := words.Agree(ctx, c, 1, "uno")
	require.NoError(t, err)
	require.Equal(t, "one", stands)
	require.NoError(t, words.Post(ctx, c, "a/b c", "two"))
	require.ErrorIs(t, readers.Wait(), enough)
	require.Equal(t, "two", awaited)
	require.Equal(t, []string{"one", "two"}, gathered)
	require.Equal(t, gathered, followed)

	last, _ := words.Last(ctx, c)
	require.Equal(t, "two", last)
	require.NoError(t, words.Drop(ctx, c))
	has, err := words.Has(ctx, c, 1)
	require.NoError(t, err)
	require.False(t, has)
}

func TestPostWhoseAnswerIsLostCountsOnce(t *testing.T) {
	server := NewServer("run")
	var lost atomic.Bool
	c := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if server.ServeHTTP(w, r); !lost.Swap(true) {
			panic(http.ErrAbortHandler)
		}
	}))
	require.NoError(t, words.Post(t.Context(), c, 1, "once"))
	all, err := words.All(t.Context(), c)
	require.NoError(t, err)
	require.Equal(t, []string{"once"}, all)
}

func TestAnotherRunOrAnotherStartIsRefused(t *testing.T) {
	var server atomic.Pointer[Server]
	c := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { server.Load().ServeHTTP(w, r) }))
	for _, step := range []struct {
		run  string
		want error
	}{{"other", ErrOtherRun}, {"run", nil}, {"run", ErrRestarted}} {
		server.Store(NewServer(step.run))
		require.ErrorIs(t, words.Post(t.Context(), c, 1, "word"), step.want)
	}
}

func TestOffsetIsWithinItsDoubt(t *testing.T) {
	for _, behind := range []time.Duration{0, time.Hour, -time.Hour} {
		c := serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(timeHeader, strconv.FormatInt(time.Now().Add(-behind).UnixNano(), 10))
		}))
		offset, doubt, err := c.Offset(t.Context())
		require.NoError(t, err)
		require.LessOrEqual(t, (offset - behind).Abs(), doubt)
		require.Equal(t, behind == 0, offset == 0)
	}
}
