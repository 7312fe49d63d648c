package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/contract/op"
)

// A password is never a flag's or a variable's value, which other processes can read.
const (
	passwordFlag     = "seed-password-file"
	newPasswordFlag  = "new-password-file"
	passwordVariable = "SPLICED_SEED_PASSWORD_FILE"
)

func (a *app) seedCommand() *cobra.Command {
	show := command("show", "Print the seed, with which anybody can take the node's money")
	show.RunE = a.withSeed(func(_ context.Context, _ config.Dir, seed keys.Root) error { return a.printWord("seed", seed.Text()) })

	encrypt := command("encrypt", "Encrypt this machine's seed, or change its password")
	encrypt.Long = encrypt.Short + ".\n\nThe node may be running. It needs the new password from its next start on."
	newFile := encrypt.Flags().String(newPasswordFlag, "", "a `file` that holds the new password (default: ask at the terminal)")
	encrypt.RunE = a.withSeed(func(ctx context.Context, dir config.Dir, seed keys.Root) error {
		password, err := a.newPassword(ctx, dir, newPasswordFlag, *newFile)
		if err != nil {
			return err
		}
		return a.rewriteSeed(dir, seed, password, "Encrypted %s. Copies that were made before are unchanged.")
	})

	decrypt := command("decrypt", "Store this machine's seed unencrypted")
	decrypt.RunE = a.withSeed(func(_ context.Context, dir config.Dir, seed keys.Root) error {
		return a.rewriteSeed(dir, seed, "", "Decrypted %s. Whoever can read it has the node's money.")
	})
	return parent("seed", "Show the seed, encrypt it, or change its password", show, encrypt, decrypt)
}

func (a *app) withSeed(run func(context.Context, config.Dir, keys.Root) error) func(*cobra.Command, []string) error {
	return func(c *cobra.Command, _ []string) error {
		dir, err := a.dir()
		if err != nil {
			return err
		}
		if _, err := dir.Config(); err != nil {
			return err
		}
		seed, err := dir.Unlock(a.seedPassword(c.Context()))
		if err != nil {
			return err
		}
		return run(c.Context(), dir, seed)
	}
}

func (a *app) rewriteSeed(dir config.Dir, seed keys.Root, password, report string) error {
	if err := dir.RewriteSeed(seed, password); err != nil {
		return err
	}
	a.noteUnwritten(a.tell(map[string]bool{"encrypted": password != ""}, fmt.Sprintf(report, dir.SeedPath())))
	return nil
}

func (a *app) passwordPath() string { return cmp.Or(a.passwordFile, os.Getenv(passwordVariable)) }

// seedPassword gets the password of an encrypted seed, and keeps it in a.password.
func (a *app) seedPassword(ctx context.Context) config.Password {
	return func() (_ string, err error) {
		if a.password == "" { // A pipe can be read only once.
			a.password, err = a.readPassword(ctx, passwordFlag, a.passwordPath(), "Password of the seed: ")
		}
		return a.password, err
	}
}

// newPassword gets the password under which a seed in dir is to be encrypted.
func (a *app) newPassword(ctx context.Context, dir config.Dir, flag, file string) (string, error) {
	if dir.Contains(file) {
		return "", op.BadField("--"+flag, "must be outside the node's directory, or it would be copied with the seed")
	}
	password, err := a.readPassword(ctx, flag, file, "New password for the seed: ")
	if err := cmp.Or(err, config.CheckPassword(password)); err != nil || file != "" {
		return password, err
	}
	again, err := a.readPassword(ctx, flag, "", "The same again: ")
	if err == nil && again != password {
		err = errors.New("the two passwords differ")
	}
	return password, err
}

// readPassword reads the file that a flag names, or else asks at the terminal.
func (a *app) readPassword(ctx context.Context, flag, file, prompt string) (string, error) {
	if file != "" {
		password, err := interruptibly(ctx, func() (string, error) { return config.ReadWord(file) })
		if err != nil {
			return "", op.BadField("--"+flag, "%v", err)
		}
		return password, nil
	}
	input := int(os.Stdin.Fd())
	state, err := term.GetState(input)
	if err != nil {
		return "", op.BadField("--"+flag, "is needed for an encrypted seed, since there is no terminal to ask at")
	}
	defer term.Restore(input, state) //nolint:errcheck // It turns the echo back on after an interrupt, if it can.
	fmt.Fprint(a.stderr, prompt)
	defer fmt.Fprintln(a.stderr)
	return interruptibly(ctx, func() (string, error) {
		typed, err := term.ReadPassword(input)
		return string(typed), err
	})
}

// interruptibly lets a signal end the wait for a terminal or a pipe.
func interruptibly(ctx context.Context, read func() (string, error)) (string, error) {
	var text string
	done := make(chan error, 1)
	go func() {
		var err error
		text, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		return text, err
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
}
