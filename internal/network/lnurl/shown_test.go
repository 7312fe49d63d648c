package lnurl

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

func TestALinkThatAnswersOnceIsFetchedOnce(t *testing.T) {
	var taps, callbacks atomic.Int32
	host, client := serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path != "/callback" && taps.Add(1) == 1:
			fmt.Fprint(w, voucherJSON("http://"+r.Host+"/callback"))
		case r.URL.Path != "/callback":
			fmt.Fprint(w, `{"status":"ERROR","reason":"replayed"}`)
		case callbacks.Add(1) == 1:
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprint(w, `{"status":"ERROR","reason":"Try again later"}`)
		default:
			fmt.Fprint(w, `{"status":"OK"}`)
		}
	})
	code, err := ParseWithdraw("lnurlw://" + host)
	require.NoError(t, err)
	_, err = client.WithdrawTerms(t.Context(), code)
	require.NoError(t, err)
	withdraw := func(amount ln.Msat) error { return client.Withdraw(t.Context(), code, "invoice", amount) }
	requireFailure(t, client.Withdraw(ForToken(t.Context(), "other"), code, "invoice", 1000), op.Rejected, "replayed")
	requireFailure(t, withdraw(9001), op.Invalid, "1000 to 9000")
	requireFailure(t, withdraw(9000), op.Unavailable, "Try again later")
	require.NoError(t, withdraw(9000))
	requireFailure(t, withdraw(9000), op.Rejected, "replayed")
}

func TestThePriceThatWasShownIsPaidUnlessItsServerRefusesIt(t *testing.T) {
	var price, honouredFrom atomic.Int64
	host, client := serve(t, func(w http.ResponseWriter, r *http.Request) {
		var quoted int64
		if _, err := fmt.Sscanf(r.URL.Path, "/bill/%d", &quoted); err != nil {
			now := price.Add(1000)
			fmt.Fprintf(w, `{"tag":"payRequest","callback":"http://%s/bill/%d","minSendable":1000,"maxSendable":%[2]d,"metadata":%q}`, r.Host, now, metadata)
		} else if quoted < honouredFrom.Load() {
			fmt.Fprint(w, `{"status":"ERROR","reason":"expired"}`)
		} else {
			fmt.Fprint(w, invoiceJSON(t, 1000, metadata))
		}
	})
	address, err := Parse("lnurlp://" + host + "/coffee")
	require.NoError(t, err)
	for _, fetches := range []int64{1, 2} {
		before := price.Load()
		shown, err := client.Terms(t.Context(), address)
		require.NoError(t, err)
		honouredFrom.Store(int64(shown.Max) + fetches - 1)
		_, err = client.Invoice(t.Context(), address, 1000, "")
		require.NoError(t, err)
		require.Equal(t, before+1000*fetches, price.Load())
	}
}

func TestShownTermsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, terms := &NewClient(nil).shown, &Terms{callback: new(url.URL)}
		for i := range maxShown + 1 {
			s.keep(link{url: fmt.Sprint(i)}, terms)
			time.Sleep(time.Millisecond)
		}
		require.Len(t, s.terms, maxShown)
		require.Nil(t, s.find(link{url: "0"}))
		require.NotNil(t, s.find(link{url: "1"}))
		s.keep(link{url: "1"}, &Terms{callback: new(url.URL), k1: strings.Repeat("k", maxShownBytes+1)})
		require.Nil(t, s.find(link{url: "1"}))
		time.Sleep(shownFor)
		require.Nil(t, s.find(link{url: "2"}))
	})
}

func TestASampleLeavesALinksTermsForThePayment(t *testing.T) {
	for _, needsComment := range []bool{false, true} {
		var taps atomic.Int32
		host, client := serve(t, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path != "/bill" && taps.Add(1) == 1:
				fmt.Fprint(w, strings.Replace(termsJSON("http://"+r.Host+"/bill"), "{", `{"commentAllowed":9,`, 1))
			case r.URL.Path != "/bill" || needsComment && r.FormValue("comment") == "":
				fmt.Fprint(w, `{"status":"ERROR","reason":"no"}`)
			default:
				fmt.Fprint(w, invoiceJSON(t, 1000, metadata))
			}
		})
		address, err := Parse("lnurlp://" + host + "/once")
		require.NoError(t, err)
		_, err = client.Invoice(ForSample(t.Context()), address, 1000, "")
		require.Equal(t, needsComment, err != nil)
		_, err = client.Invoice(t.Context(), address, 1000, "order 7")
		require.NoError(t, err)
	}
}
