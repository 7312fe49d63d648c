package mobile

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/phone"
)

func TestEveryMethodOfTheAPIIsListed(t *testing.T) {
	p := &phone.Phone{NodeServiceClient: api.NewClient("", "", nil)}
	for i := range api.Methods().Len() {
		if m := api.Methods().Get(i); m.IsStreamingServer() {
			assert.NotNil(t, streamsOf(p)[string(m.Name())], "add %s to streamsOf", m.Name())
		} else {
			assert.NotNil(t, methodsOf(p)[string(m.Name())], "add %s to methodsOf", m.Name())
		}
	}
}
