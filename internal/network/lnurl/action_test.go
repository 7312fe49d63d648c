package lnurl

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

var shopCallback = &url.URL{Scheme: "https", Host: "shop.example"}

func actionOf(text string) (*Action, error) {
	return parseAction([]byte(`{"successAction":`+text+`}`), shopCallback)
}

func TestASuccessActionIsMadeSafe(t *testing.T) {
	for text, want := range map[string]*Action{
		`null`:     nil,
		`"thanks"`: nil,
		`{}`:       nil,
		`{"tag":"message","message":"thank\nyou\u202e"}`:                         {Message: "thank you"},
		`{"tag":"url","description":"map","url":"https://Shop.example/map?a=1"}`: {Message: "map", URL: "https://Shop.example/map?a=1"},
		`{"tag":"url","description":"map","url":"https://other.example"}`:        {Message: "map https://other.example"},
		`{"tag":"url","url":"https://shop.example@other.example"}`:               {Message: "https://shop.example@other.example"},
		`{"tag":"url","url":"javascript://shop.example/%0aalert(1)"}`:            {Message: "javascript://shop.example/%0aalert(1)"},
	} {
		got, err := actionOf(text)
		require.NoError(t, err, text)
		require.Equal(t, want, got, text)
	}
}

func TestASuccessActionThatCannotBeShownIsNotPaidFor(t *testing.T) {
	for _, action := range []string{
		`{"tag":"ticket","code":"7F3A"}`,
		`{"tag":"aes","description":"code","ciphertext":"AAAA","iv":"AAAA"}`,
		`{"tag":"aes","ciphertext":"!"}`,
		`{"tag":"url","url":"https://shop.example/` + strings.Repeat("a", maxLink) + `"}`,
	} {
		host, client := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if r.FormValue("amount") == "" {
				fmt.Fprint(w, termsJSON("http://"+r.Host))
				return
			}
			fmt.Fprint(w, strings.Replace(invoiceJSON(t, 5000, metadata), "{", `{"successAction":`+action+",", 1))
		})
		_, err := client.Invoice(t.Context(), &url.URL{Scheme: "https", Host: host}, 5000, "")
		requireFailure(t, err, op.Rejected, "success action")
	}
}

func TestOnlyThePreimageOpensASecret(t *testing.T) {
	preimage, iv, sealed := ln.Preimage{9}, []byte("sixteen bytes iv"), []byte("door 4711"+strings.Repeat("\x07", 7))
	block, err := aes.NewCipher(preimage[:])
	require.NoError(t, err)
	cipher.NewCBCEncrypter(block, iv).CryptBlocks(sealed, sealed)
	text, err := json.Marshal(map[string]any{"tag": "aes", "ciphertext": sealed, "iv": iv})
	require.NoError(t, err)
	action, err := actionOf(string(text))
	require.NoError(t, err)
	require.Equal(t, "door 4711", action.Secret(preimage))
	require.Empty(t, action.Secret(ln.Preimage{8}))
}

func TestACommentIsSentOnlyIfItIsAllowed(t *testing.T) {
	comments := make(chan string, 3)
	host, client := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("amount") == "" {
			fmt.Fprint(w, strings.Replace(termsJSON("http://"+r.Host), "{", `{"commentAllowed":`+r.URL.RawQuery+",", 1))
			return
		}
		comments <- r.FormValue("comment")
		fmt.Fprint(w, invoiceJSON(t, 5000, metadata))
	})
	send := func(allowed, comment string) error {
		_, err := client.Invoice(t.Context(), &url.URL{Scheme: "https", Host: host, RawQuery: allowed}, 5000, comment)
		return err
	}
	requireFailure(t, send("9", "é&amount=1"), op.Invalid, "at most 9")
	requireFailure(t, send("false", "x"), op.Invalid, "at most 0")
	require.NoError(t, send("10", "é&amount=1"))
	require.Equal(t, "é&amount=1", <-comments)
}

func FuzzActionsAndWithdrawTerms(f *testing.F) {
	f.Add(`{"successAction":{"tag":"aes","ciphertext":"AAAAAAAAAAAAAAAAAAAAAA==","iv":"AAAAAAAAAAAAAAAAAAAAAA=="}}`)
	f.Add(`{"successAction":{"tag":"url","url":"https://shop.example/a"}}`)
	f.Add(voucherJSON("https://shop.example"))
	f.Fuzz(func(t *testing.T, body string) {
		if a, _ := parseAction([]byte(body), shopCallback); a != nil {
			require.LessOrEqual(t, len(a.Secret(ln.Preimage{})), 3*maxCiphertext)
			require.True(t, a.URL == "" || strings.HasPrefix(strings.ToLower(a.URL), "https://shop.example"), a.URL)
		}
		if terms, err := parseWithdrawTerms([]byte(body)); err == nil {
			require.True(t, 0 < terms.Min && terms.Min <= terms.Max && terms.Max <= ln.MaxMoney.Msat())
		}
	})
}
