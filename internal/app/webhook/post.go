package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

const (
	postTimeout = 15 * time.Second
	// maxAnswerBytes bounds an answer's headers, and what is read of its body so that the connection can be used again.
	maxAnswerBytes = 32 << 10
)

// Secret is the key that signs a webhook's messages.
type Secret []byte

// Text is the form that the libraries of Standard Webhooks take.
func (s Secret) Text() string { return "whsec_" + base64.StdEncoding.EncodeToString(s) }

func (s Secret) sign(m Message, timestamp string) string {
	mac := hmac.New(sha256.New, s)
	mac.Write([]byte(m.ID + "." + timestamp + "."))
	mac.Write(m.Body)
	return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

// client follows no redirect, so events go only where the operator has said.
var client = &http.Client{
	Transport:     &http.Transport{MaxResponseHeaderBytes: maxAnswerBytes, TLSHandshakeTimeout: postTimeout, IdleConnTimeout: time.Minute},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	Timeout:       postTimeout,
}

// poster makes one attempt at a delivery.
type poster func(ctx context.Context, url string, secret Secret, m Message) error

// Post makes one signed delivery, in the form of Standard Webhooks.
func Post(ctx context.Context, url string, secret Secret, m Message) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(m.Body))
	if err != nil {
		return err
	}
	timestamp := strconv.FormatInt(time.Now().Unix(), 10)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Webhook-Id", m.ID)
	request.Header.Set("Webhook-Timestamp", timestamp)
	request.Header.Set("Webhook-Signature", secret.sign(m, timestamp))
	response, err := client.Do(request)
	if err != nil {
		return fmt.Errorf("no answer: %w", errors.Unwrap(err)) // The outer error only repeats the URL.
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxAnswerBytes) // Only the status counts.
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("HTTP status %d", response.StatusCode)
	}
	return nil
}
