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

func actionOf(text string) *Action {
	return parseAction([]byte(`{"successAction":`+text+`}`), shopCallback)
}

func TestASuccessActionIsMadeSafe(t *testing.T) {
	for text, want := range map[string]*Action{
		`null`:          nil,
		`"thanks"`:      nil,
		`{"tag":"new"}`: nil,
		`{"tag":"message","message":"thank\nyou\u202e"}`:                         {Message: "thank you"},
		`{"tag":"url","description":"map","url":"https://Shop.example/map?a=1"}`: {Message: "map", URL: "https://Shop.example/map?a=1"},
		`{"tag":"url","url":"https://other.example"}`:                            {},
		`{"tag":"url","url":"https://shop.example@other.example"}`:               {},
		`{"tag":"url","url":"javascript://shop.example/%0aalert(1)"}`:            {},
		`{"tag":"aes","description":"code","ciphertext":"AAAA","iv":"AAAA"}`:     {Message: "code"},
	} {
		require.Equal(t, want, actionOf(text), text)
	}
}

func TestOnlyThePreimageOpensASecret(t *testing.T) {
	preimage, iv, sealed := ln.Preimage{9}, []byte("sixteen bytes iv"), []byte("door 4711"+strings.Repeat("\x07", 7))
	block, err := aes.NewCipher(preimage[:])
	require.NoError(t, err)
	cipher.NewCBCEncrypter(block, iv).CryptBlocks(sealed, sealed)
	text, err := json.Marshal(map[string]any{"tag": "aes", "ciphertext": sealed, "iv": iv})
	require.NoError(t, err)
	require.Equal(t, "door 4711", actionOf(string(text)).Secret(preimage))
	require.Empty(t, actionOf(string(text)).Secret(ln.Preimage{8}))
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
		if a := parseAction([]byte(body), shopCallback); a != nil {
			require.LessOrEqual(t, len(a.Secret(ln.Preimage{})), 3*maxCiphertext)
			require.True(t, a.URL == "" || strings.HasPrefix(strings.ToLower(a.URL), "https://shop.example"), a.URL)
		}
		if terms, err := parseWithdrawTerms([]byte(body)); err == nil {
			require.True(t, 0 < terms.Min && terms.Min <= terms.Max && terms.Max <= ln.MaxMoney.Msat())
		}
	})
}
