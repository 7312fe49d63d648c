package board

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	// patience is how long a client goes on trying a server that does not answer.
	patience   = 3 * time.Minute
	retryEvery = 100 * time.Millisecond
	// clockSamples is how many round trips are made to find a quick one.
	clockSamples = 32
)

// Errors that trying again would not mend.
var (
	ErrOtherRun  = errors.New("the lead was started with another workload, or other options")
	ErrRestarted = errors.New("the lead has been started again")
)

// Client reaches a Server. Its calls wait out a server that is not there yet, or is cut off.
type Client struct {
	addr, run string
	http      http.Client
	board     atomic.Pointer[string]
}

// NewClient does not connect yet.
func NewClient(addr, run string) *Client {
	// A transport of its own uses no proxy. Its limits find a connection that a partition has left hanging.
	return &Client{addr: addr, run: run, http: http.Client{Transport: &http.Transport{
		DialContext: (&net.Dialer{Timeout: 2 * time.Second}).DialContext, ResponseHeaderTimeout: 5 * longestWait, MaxIdleConnsPerHost: 64,
	}}}
}

// Close drops idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

func (c *Client) do(ctx context.Context, method, path string, body []byte) (values [][]byte, header http.Header, err error) {
	// Patience counts from the first failure, which may itself be due to a long freeze of this host.
	for failed := (time.Time{}); ; time.Sleep(retryEvery) {
		values, header, err = c.try(ctx, method, path, body)
		switch {
		case err == nil || errors.Is(err, ErrOtherRun) || errors.Is(err, ErrRestarted):
			return values, header, err
		case ctx.Err() != nil:
			return nil, nil, context.Cause(ctx)
		case failed.IsZero():
			failed = time.Now()
		case time.Since(failed) > patience:
			return nil, nil, fmt.Errorf("the lead has not answered for %v: %w", patience, err)
		}
	}
}

func (c *Client) try(ctx context.Context, method, path string, body []byte) (values [][]byte, _ http.Header, _ error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+c.addr+"/"+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	request.Header.Set(runHeader, c.run)
	response, err := c.http.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusForbidden {
		return nil, nil, ErrOtherRun
	} else if response.StatusCode != http.StatusOK {
		return nil, nil, fmt.Errorf("HTTP status %d", response.StatusCode)
	}
	if id := response.Header.Get(boardHeader); !c.board.CompareAndSwap(nil, &id) && *c.board.Load() != id {
		return nil, nil, ErrRestarted
	}
	data, err := io.ReadAll(response.Body)
	if err == nil && len(data) > 0 {
		err = gob.NewDecoder(bytes.NewReader(data)).Decode(&values)
	}
	return values, response.Header, err
}

// Offset measures how far this host's clock is ahead of the server's, and by how much that may be wrong.
// Clocks that cannot be told apart, such as one host's, have an offset of exactly 0.
func (c *Client) Offset(ctx context.Context) (offset, doubt time.Duration, err error) {
	for i := range clockSamples {
		sent := time.Now()
		_, header, err := c.do(ctx, http.MethodGet, "", nil)
		half := time.Since(sent) / 2
		if err != nil {
			return 0, 0, err
		}
		theirs, err := strconv.ParseInt(header.Get(timeHeader), 10, 64)
		if err != nil {
			return 0, 0, fmt.Errorf("the lead's time: %w", err)
		}
		if i == 0 || half < doubt {
			offset, doubt = sent.Add(half).Sub(time.Unix(0, theirs)), half
		}
	}
	if offset.Abs() <= doubt {
		return 0, doubt + offset.Abs(), nil
	}
	return offset, doubt, nil
}
