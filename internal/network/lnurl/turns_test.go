package lnurl

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
)

func TestNoHostOrTokenTakesEveryTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all turns
		ctx, end := context.WithCancel(t.Context())
		hog := func(ctx context.Context, hosts int) {
			for i := range 300 {
				go func() {
					if release, ok := all.take(ctx, fmt.Sprint("silent", i%hosts)); ok {
						<-ctx.Done()
						release()
					}
				}()
			}
			synctest.Wait()
		}
		served := func(ctx context.Context) {
			release, ok := all.take(ctx, "sound")
			require.True(t, ok)
			release()
		}
		shop, other := ForToken(ctx, "shop"), ForToken(ctx, "other")
		hog(shop, 1)
		served(shop)
		hog(shop, 100)
		served(other)
		hog(other, 100)
		served(ctx)
		end()
		synctest.Wait()
		require.Empty(t, all.queues)
	})
}

func TestABusyServerIsRetriedWhateverItsBodySays(t *testing.T) {
	host, client := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusTooManyRequests)
		fmt.Fprint(w, `{"status": "ERROR", "reason": "too many requests"}`)
	})
	_, err := client.Terms(t.Context(), &url.URL{Scheme: "https", Host: host})
	requireFailure(t, err, op.Unavailable, "429")
}
