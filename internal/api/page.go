package api

import (
	"cmp"
	"context"
	"encoding/base64"
	"strings"

	"harborlane.example/spliced/internal/node"
)

// tokenText writes page tokens and cursors.
var tokenText = base64.RawURLEncoding

func (p *parser) token(field, value string) []byte {
	raw, err := tokenText.DecodeString(strings.TrimSpace(value))
	if err != nil {
		p.fail(field, "is not one that this node gave")
	}
	return raw
}

func (p *parser) pageSize(given int32) int {
	size := int(cmp.Or(given, MaxPageSize))
	if size < 1 || size > MaxPageSize {
		p.fail("page_size", "must be from 1 to %d", MaxPageSize)
	}
	return size
}

// pageRequest is what the requests for a list have in common.
type pageRequest interface {
	GetPageSize() int32
	GetPageToken() string
}

// onePage returns views of the page that r asks for, and the token of the next.
func onePage[T, V any](ctx context.Context, p *parser, r pageRequest,
	list func(context.Context, node.Page) (*node.Listing[T], error), view func(*T) V,
) (views []V, next string, err error) {
	page := node.Page{Size: p.pageSize(r.GetPageSize()), After: p.token("page_token", r.GetPageToken())}
	if p.err != nil {
		return nil, "", p.err
	}
	found, err := list(ctx, page)
	if err != nil {
		return nil, "", err
	}
	return each(found.Items, view), tokenText.EncodeToString(found.Next), nil
}
