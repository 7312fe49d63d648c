package hub

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"harborlane.example/spliced/internal/app/api"
)

// Access is the way to a machine's API, from its own host.
type Access struct{ URL, Token string }

// Client returns a client of the API.
func (a Access) Client() api.Client { return api.NewClient(a.URL, a.Token, nil) }

// StatusError is a page's answer other than 200.
type StatusError string

func (e StatusError) Error() string { return string(e) }

// Get reads one of the pages that are served beside the API.
func (a Access) Get(ctx context.Context, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, a.URL+path, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+a.Token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil || response.StatusCode == http.StatusOK {
		return err
	}
	return StatusError(fmt.Sprint(path, " answers ", response.Status))
}
