package lnurl

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"net/url"
	"strings"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/network/destination"
)

// The limits of LUD-09 and LUD-10, in bytes, and ours on a link and a tag.
const (
	maxActionText = 4 * 144
	maxCiphertext = 4096
	maxLink       = 2048
	maxTag        = 32
)

// Action is what a payee wants shown once it has been paid (LUD-09). Its texts are safe to show.
type Action struct {
	Message string `json:"message,omitempty"`
	URL     string `json:"url,omitempty"`
	// Ciphertext is a secret that the payment's preimage opens (LUD-10).
	Ciphertext []byte `json:"ciphertext,omitempty"`
	IV         []byte `json:"iv,omitempty"`
}

// parseAction returns nil if there is none. It refuses one that could not be shown, since that may be what the payment buys (LUD-09).
// A link must be HTTPS at the callback's own host, so that a payee cannot have an app open any other. The others are only text.
func parseAction(body []byte, callback *url.URL) (*Action, error) {
	var answer struct{ SuccessAction json.RawMessage }
	if json.Unmarshal(body, &answer) != nil {
		return nil, errBadAction
	}
	if !bytes.HasPrefix(answer.SuccessAction, []byte("{")) {
		return nil, nil
	}
	var given struct {
		Tag, Message, Description, URL string
		Ciphertext, IV                 []byte
	}
	if json.Unmarshal(answer.SuccessAction, &given) != nil || len(given.URL) > maxLink {
		return nil, errBadAction
	}
	action := &Action{Message: cut(destination.SafeText(given.Description), maxActionText)}
	switch given.Tag {
	case "message":
		action.Message = cut(destination.SafeText(given.Message), maxActionText)
	case "url":
		link, err := url.Parse(given.URL)
		if err == nil && link.Scheme == "https" && link.User == nil && strings.EqualFold(link.Hostname(), callback.Hostname()) {
			action.URL = destination.SafeText(link.String())
		} else {
			action.Message = strings.TrimSpace(action.Message + " " + destination.SafeText(given.URL))
		}
	case "aes":
		if n := len(given.Ciphertext); n == 0 || n > maxCiphertext || n%aes.BlockSize != 0 || len(given.IV) != aes.BlockSize {
			return nil, errBadAction
		}
		action.Ciphertext, action.IV = given.Ciphertext, given.IV
	case "":
		return nil, nil
	default:
		return nil, errServer("answers with a success action of the kind %q, which this node cannot show", cut(destination.SafeText(given.Tag), maxTag))
	}
	return action, nil
}

var errBadAction = errServer("answers with a success action that is malformed or too long")

// Secret opens the Ciphertext. It is empty if there is none, or its padding shows that the preimage is not its key.
func (a *Action) Secret(preimage ln.Preimage) string {
	if len(a.Ciphertext) == 0 {
		return ""
	}
	block, _ := aes.NewCipher(preimage[:]) // The key's length is valid.
	plain := make([]byte, len(a.Ciphertext))
	cipher.NewCBCDecrypter(block, a.IV).CryptBlocks(plain, a.Ciphertext)
	pad := plain[len(plain)-1]
	text, padded := bytes.CutSuffix(plain, bytes.Repeat([]byte{pad}, int(pad)))
	if !padded || pad == 0 || pad > aes.BlockSize {
		return ""
	}
	return destination.SafeText(string(text))
}
