package config

import (
	"log/slog"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARenewedCertificateIsServedOnceBothFilesAgree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		live, renewed, c := Dir(t.TempDir()), Dir(t.TempDir()), &Config{API: Secured("0.0.0.0:1", false)}
		require.NoError(t, live.Certify(c, nil))
		certificate, err := live.Certificate(c.API)
		require.NoError(t, err)
		first := certificate.Expiry()
		time.Sleep(time.Hour)
		require.NoError(t, renewed.Certify(c, nil))

		require.NoError(t, os.Rename(renewed.Path(selfSignedCert), live.Path(selfSignedCert)))
		require.Equal(t, first, certificate.Expiry())
		require.NoError(t, os.Rename(renewed.Path(selfSignedKey), live.Path(selfSignedKey)))
		require.NoError(t, os.Chmod(live.Path(selfSignedKey), 0o440))
		time.Sleep(rereadAfter)
		served, err := certificate.TLS().GetCertificate(nil)
		require.NoError(t, err)
		require.Equal(t, first.Add(time.Hour), served.Leaf.NotAfter)
	})
}

func TestAJoiningMachineLeavesTheOperatorsOwnCertificateAlone(t *testing.T) {
	own := API{Listen: "0.0.0.0:1", TLSCert: t.TempDir() + "/cert", TLSKey: t.TempDir() + "/key"}
	joined := &Config{API: own.at("127.0.0.1:2")}
	require.Equal(t, API{Listen: "127.0.0.1:2", TLSCert: own.TLSCert, TLSKey: own.TLSKey}, joined.API)
	require.NoError(t, Dir(t.TempDir()).Certify(joined, nil))
	require.NoFileExists(t, own.TLSCert)
}

func TestFilesThatStayUnusableAreLoggedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, c := Dir(t.TempDir()), &Config{API: Secured("0.0.0.0:1", false)}
		require.NoError(t, dir.Certify(c, nil))
		certificate, err := dir.Certificate(c.API)
		require.NoError(t, err)
		var logged strings.Builder
		go certificate.Watch(t.Context(), slog.New(slog.NewTextHandler(&logged, nil)))
		time.Sleep(time.Hour)
		synctest.Wait()

		require.NoError(t, os.Chmod(dir.Path(selfSignedKey), 0o644))
		time.Sleep(rereadAfter)
		require.NoError(t, certificate.Trouble(), "a renewal may be under way")
		time.Sleep(time.Minute)
		synctest.Wait()
		require.ErrorContains(t, certificate.Trouble(), "chmod 600")
		require.Equal(t, 1, strings.Count(logged.String(), "chmod 600"))

		require.NoError(t, os.Chmod(dir.Path(selfSignedKey), 0o600))
		time.Sleep(rereadAfter)
		require.NoError(t, certificate.Trouble())
	})
}
