package config

import (
	"errors"
	"maps"
	"os"
	"reflect"
	"regexp"
	"slices"

	"github.com/pelletier/go-toml/v2"
)

// A phone's library writes settings only through this file. Executing the template of Text would make the linker keep every
// exported method of every type. See journal/library-size.md.

// table is a TOML table.
type table = map[string]any

func (c *Config) table() (t table, _ error) {
	text, err := toml.Marshal(c)
	if err == nil {
		err = toml.Unmarshal(text, &t)
	}
	return t, err
}

// changes returns the settings that differ from the defaults, with those that the defaults depend on.
func (c *Config) changes() (table, error) {
	settings, err := c.table()
	defaults, defaultsErr := DefaultOn(c.Network, c.Role).table()
	delete(defaults, "network")
	delete(defaults, "role")
	dropDefaults(settings, defaults)
	return settings, errors.Join(err, defaultsErr)
}

func dropDefaults(settings, defaults table) {
	maps.DeleteFunc(settings, func(key string, value any) bool {
		section, nested := value.(table)
		if inner, ok := defaults[key].(table); ok && nested {
			dropDefaults(section, inner)
			return len(section) == 0
		}
		return reflect.DeepEqual(value, defaults[key])
	})
}

func (c *Config) briefText() ([]byte, error) {
	settings, err := c.changes()
	if err != nil {
		return nil, err
	}
	return toml.Marshal(settings)
}

// withSection returns the directory's settings with a change to one section. The text of the others stays as it is.
func (d Dir) withSection(name string, change func(*Config)) (text []byte, c *Config, err error) {
	if text, err = os.ReadFile(d.Path(configFile)); err != nil {
		return nil, nil, err
	}
	if text, err = plainText(text); err != nil {
		return nil, nil, err
	}
	if c, err = Parse(text); err != nil {
		return nil, nil, err
	}
	change(c)
	settings, err := c.changes()
	maps.DeleteFunc(settings, func(key string, _ any) bool { return key != name })
	section, encodingErr := toml.Marshal(settings)
	if err := errors.Join(err, encodingErr); err != nil {
		return nil, nil, err
	}
	upToTheNext := regexp.MustCompile(`(?m)^[ \t]*\[` + name + `\].*(\n([^\[\n].*)?)*`)
	text = slices.Concat(upToTheNext.ReplaceAll(text, nil), []byte("\n"), section)
	c, err = Parse(text)
	return text, c, err
}

// SetElectrum replaces the servers in a light phone's settings.
func (d Dir) SetElectrum(independent, hubs []string) error {
	c, err := d.Config()
	switch {
	case err != nil:
		return err
	case !c.Chain.Light():
		return errors.New("the node reads the chain from a Bitcoin node, and has no Electrum servers")
	case len(independent) == 0:
		return errors.New("chain.electrum: must name a server that the hub's operator does not control")
	}
	text, _, err := d.withSection("chain", func(c *Config) { c.Chain.Electrum, c.Chain.HubElectrum = independent, hubs })
	if err != nil {
		return err
	}
	return d.ReplaceSettings(text)
}
