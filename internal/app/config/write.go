package config

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"strings"
	"text/template"
)

//go:embed spliced.toml.tmpl
var fileTemplate string

// Text returns the settings as a commented file.
func (c *Config) Text() ([]byte, error) { return c.render("file") }

// render returns the whole file, or one of its blocks.
func (c *Config) render(block string) ([]byte, error) {
	t, err := template.New("file").Funcs(template.FuncMap{"quote": quote}).Parse(fileTemplate)
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	err = t.ExecuteTemplate(&text, block, c)
	return text.Bytes(), err
}

// quote relies on the escapes that encoding/json writes being TOML's too. Only TOML forbids a raw DEL.
func quote(value any) (string, error) {
	quoted, err := json.Marshal(value)
	return strings.ReplaceAll(string(quoted), "\x7f", `\u007f`), err
}
