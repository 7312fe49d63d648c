package board

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"net/http"
	"net/url"
)

// Log names a list of values of type V. Each is posted under a key, and the first under a key stands.
// So a post can be repeated, and hosts that race to decide something agree. Keys are compared as printed.
type Log[V any] string

// Of names the nth log of a series.
func (l Log[V]) Of(n int) Log[V] { return Log[V](fmt.Sprint(l, "-", n)) }

func (l Log[V]) path(key any) string { return string(l) + "/" + url.PathEscape(fmt.Sprint(key)) }

func (l Log[V]) call(ctx context.Context, c *Client, method, path string, body []byte) ([]V, error) {
	encoded, _, err := c.do(ctx, method, path, body)
	values := make([]V, len(encoded))
	for i := 0; i < len(values) && err == nil; i++ {
		if err = gob.NewDecoder(bytes.NewReader(encoded[i])).Decode(&values[i]); err != nil {
			err = fmt.Errorf("reading %s: %w", l, err)
		}
	}
	return values, err
}

// Agree posts a value, and returns the one that stands.
func (l Log[V]) Agree(ctx context.Context, c *Client, key any, value V) (V, error) {
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(value); err != nil {
		return value, err
	}
	earlier, err := l.call(ctx, c, http.MethodPut, l.path(key), body.Bytes())
	if len(earlier) > 0 {
		value = earlier[0]
	}
	return value, err
}

// Post posts a value.
func (l Log[V]) Post(ctx context.Context, c *Client, key any, value V) error {
	_, err := l.Agree(ctx, c, key, value)
	return err
}

// Has reports whether the key has a value.
func (l Log[V]) Has(ctx context.Context, c *Client, key any) (bool, error) {
	found, _, err := c.do(ctx, http.MethodGet, l.path(key), nil)
	return len(found) > 0, err
}

// Await waits for the key's value.
func (l Log[V]) Await(ctx context.Context, c *Client, key any) (value V, _ error) {
	for {
		if found, err := l.call(ctx, c, http.MethodGet, l.path(key)+"?wait", nil); err != nil {
			return value, err
		} else if len(found) > 0 {
			return found[0], nil
		}
	}
}

// All returns the values so far, in the order in which they were posted.
func (l Log[V]) All(ctx context.Context, c *Client) ([]V, error) {
	return l.call(ctx, c, http.MethodGet, string(l), nil)
}

// Last returns the latest value, or the zero value if there is none.
func (l Log[V]) Last(ctx context.Context, c *Client) (value V, _ error) {
	found, err := l.call(ctx, c, http.MethodGet, string(l)+"?from=-1", nil)
	if len(found) > 0 {
		value = found[0]
	}
	return value, err
}

func (l Log[V]) from(ctx context.Context, c *Client, n int) ([]V, error) {
	return l.call(ctx, c, http.MethodGet, fmt.Sprint(l, "?wait&from=", n), nil)
}

// Gather waits for the first n values.
func (l Log[V]) Gather(ctx context.Context, c *Client, n int) (values []V, _ error) {
	for len(values) < n {
		more, err := l.from(ctx, c, len(values))
		if err != nil {
			return nil, err
		}
		values = append(values, more...)
	}
	return values[:n], nil
}

// Follow passes on every value in order, until that fails or the context ends.
func (l Log[V]) Follow(ctx context.Context, c *Client, use func(V) error) error {
	for n := 0; ; {
		more, err := l.from(ctx, c, n)
		for i := 0; i < len(more) && err == nil; i, n = i+1, n+1 {
			err = use(more[i])
		}
		if err != nil {
			return err
		}
	}
}

// Drop frees a log that nobody will read again.
func (l Log[V]) Drop(ctx context.Context, c *Client) error {
	_, _, err := c.do(ctx, http.MethodDelete, string(l), nil)
	return err
}
