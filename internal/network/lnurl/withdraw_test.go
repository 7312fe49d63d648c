package lnurl

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

func voucherJSON(callback string) string {
	return fmt.Sprintf(`{"tag":"withdrawRequest","callback":%q,"k1":"a&b","minWithdrawable":1000,"maxWithdrawable":9000,"defaultDescription":"gift"}`, callback)
}

func TestAWithdrawCodesServerIsGivenTheInvoice(t *testing.T) {
	host, client := serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/pay":
			fmt.Fprint(w, termsJSON("http://"+r.Host))
		case r.URL.Path != "/callback":
			fmt.Fprint(w, voucherJSON("http://"+r.Host+"/callback?id=7"))
		case r.FormValue("k1") != "a&b" || r.FormValue("id") != "7" || r.FormValue("pr") == "spent":
			fmt.Fprint(w, `{"status":"ERROR","reason":"used"}`)
		case r.FormValue("pr") == "good":
			fmt.Fprint(w, `{"status":"OK"}`)
		}
	})
	withdraw := func(text, invoice string, amount ln.Msat) error {
		code, err := ParseWithdraw(text)
		if err != nil {
			return err
		}
		return client.Withdraw(t.Context(), code, invoice, amount)
	}
	link := "lnurlw://" + host
	require.NoError(t, withdraw(link, "good", 9000))
	require.NoError(t, withdraw(encode("https://"+host+"?tag=withdrawRequest"), "good", 1000))
	requireFailure(t, withdraw(link, "good", 9001), op.Invalid, "1000 to 9000")
	requireFailure(t, withdraw(link, "good", 0), op.Invalid, "1000 to 9000")
	requireFailure(t, withdraw(link, "spent", 1000), op.Rejected, "used")
	requireFailure(t, withdraw(link, "silence", 1000), op.Rejected, "whether it will pay")
	for _, other := range []string{link + "/pay", "lnurlp://" + host, "shop@" + host, encode("https://" + host + "?tag=login")} {
		requireFailure(t, withdraw(other, "good", 1000), op.Unsupported, "another kind")
	}
}
