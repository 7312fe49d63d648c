package config

import (
	"fmt"
	"net/url"
	"strings"
)

// LNURL is about paying Lightning addresses.
type LNURL struct {
	// PrivateHosts may be fetched from although they are not on the public internet.
	PrivateHosts []string `toml:"private_hosts"`
}

func (l LNURL) check() error {
	for _, host := range l.PrivateHosts {
		u, err := url.Parse("https://" + host)
		if err != nil || u.Hostname() == "" || u.Host != strings.ToLower(host) {
			return fmt.Errorf("lnurl.private_hosts: has %q, but each must be HOST or HOST:PORT in lower case", host)
		}
	}
	return nil
}
