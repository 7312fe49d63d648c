package phone

import (
	"cmp"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/bolt/keys"
)

// Why an encrypted seed was not opened. Test for them with errors.Is.
var (
	ErrNoPassword    = config.ErrNoPassword
	ErrWrongPassword = config.ErrWrongPassword
)

// CreateEncrypted is Create with the seed encrypted under a password of at least 12 characters. Start the node with [Options].
// Have the user write down what [ShowSeed] returns, since nobody can recover the password.
func CreateEncrypted(dir string, chain Chain, password string) error {
	c, err := chain.settings()
	if err := cmp.Or(err, config.CheckPassword(password)); err != nil {
		return err
	}
	secrets := config.NewSecrets(c.Consensus())
	secrets.Password = password
	return config.Dir(dir).CreateBrief(c, secrets)
}

// ShowSeed returns the seed that a directory holds: its words, or on regtest 64 hex digits.
func ShowSeed(dir, password string) (string, error) {
	seed, err := unlock(dir, password)
	if err != nil {
		return "", err
	}
	return seed.Text(), nil
}

// ChangePassword encrypts a directory's seed anew. The old password is empty if it was not encrypted. The node may be
// running. If the power fails meanwhile, one of the two passwords opens the seed.
func ChangePassword(dir, oldPassword, newPassword string) error {
	seed, err := unlock(dir, oldPassword)
	if err := cmp.Or(err, config.CheckPassword(newPassword)); err != nil {
		return err
	}
	return config.Dir(dir).RewriteSeed(seed, newPassword)
}

func unlock(dir, password string) (keys.Root, error) {
	return config.Dir(dir).Unlock(config.Given(password))
}
