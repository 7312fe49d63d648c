package chain

import (
	"fmt"
	"io"
	"os"
	"strings"
)

// maxCookie is many times the length of bitcoind's.
const maxCookie = 1 << 10

// credentials reads the cookie for each request, since bitcoind writes a new one whenever it starts.
func (r *RPC) credentials() (user, password string, err error) {
	if r.cookieFile == "" {
		return r.user, r.password, nil
	}
	file, err := os.Open(r.cookieFile)
	if err != nil {
		return "", "", fmt.Errorf("cannot read the cookie, which exists only while the chain server runs: %w", err)
	}
	defer file.Close()
	cookie, err := io.ReadAll(io.LimitReader(file, maxCookie))
	if err != nil {
		return "", "", err
	}
	user, password, found := strings.Cut(strings.TrimSpace(string(cookie)), ":")
	if !found || len(cookie) == maxCookie || strings.ContainsAny(user+password, "\r\n") {
		return "", "", fmt.Errorf("%s is not a cookie file, which has one line of USER:PASSWORD", r.cookieFile)
	}
	return user, password, nil
}
