package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/machine"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (a *app) vaultCommand() *cobra.Command {
	c := remote(a, command("vault", "Show how a wallet stands with its vault"),
		func(ctx context.Context, node api.Client, _ []string) (*pb.GetRecoveryResponse, error) {
			return node.GetRecovery(ctx, &pb.GetRecoveryRequest{})
		},
		func(p *page, r *pb.GetRecoveryResponse) {
			if r.Recovery.Vault == nil {
				p.row("This node does not keep its state in a vault.")
			}
			showVault(p, r.Recovery.Vault)
		})
	c.AddCommand(a.setVaultCommand())
	return c
}

func showVault(p *page, v *pb.Vault) {
	if v == nil {
		return
	}
	p.field("Vault", v.Address)
	p.field("Vault's status", api.StatusName(v.Status))
	switch {
	case !v.Protected:
		p.field("Protected", "no")
	case v.Sealed:
		p.field("Protected", "yes, and sealed")
	default:
		p.field("Protected", "yes, and open for payments")
	}
	if v.AwaitsHub {
		p.field("Restored", "it begins nothing until its hub has confirmed its channels; if the hub is gone, run `spliced recover`")
	}
	if v.Alarm != "" {
		p.field("Alarm", v.Alarm)
	}
}

func (a *app) setVaultCommand() *cobra.Command {
	c := command("set ADDRESS", "Have a stopped wallet use another vault, or with none for ADDRESS, no vault")
	c.Long = c.Short + `.

ADDRESS is KEY@HOST:PORT. The wallet enrols at its next start. If it has a vault already, that must first confirm
that no other device has the wallet, and then refuses any restore of it. The new vault must have no other device's state.`
	token := c.Flags().String("vault-token", "", "the `token` by which the new vault enrols the wallet")
	acceptRisk := c.Flags().Bool("accept-risk", false, "leave the present vault without its confirmation, and replace any state that the new one has; if another device has used the wallet, its channels can be forfeited")
	c.RunE = func(c *cobra.Command, args []string) error {
		dir, err := a.dir()
		if err != nil {
			return err
		}
		setup, err := machine.Load(dir, a.seedPassword(c.Context()))
		if err != nil {
			return err
		}
		ctx, cancel, err := a.timeoutIfGiven(c)
		if err != nil {
			return err
		}
		defer cancel()
		if err := setup.SetVault(ctx, config.Keeper{Address: args[0], Token: *token}, *acceptRisk); err != nil {
			return err
		}
		_, err = fmt.Fprintln(a.stderr, "The change takes effect at the next start.")
		return err
	}
	return c
}

// claimVault takes a restored wallet from its old device. It returns the state that the vault has given, if that was asked for.
func (p *plan) claimVault(ctx context.Context, c *config.Config, secrets *config.Secrets) (*machine.VaultState, error) {
	switch {
	case p.restore == "":
		return nil, nil
	case !p.fromVault:
		return nil, machine.FenceVault(ctx, c, secrets)
	}
	stored, err := machine.OpenVault(c, secrets.Seed)
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	err = stored.Claim(ctx, secrets, machine.IfOpen(p.ifOpen))
	return &stored.State, err
}

func (p *plan) describeRestored(state *machine.VaultState) string {
	switch {
	case state.Sealed:
		return fmt.Sprintf("It has the sealed state %v.", state)
	case machine.IfOpen(p.ifOpen) == machine.CloseOpen:
		return fmt.Sprintf("It has the open state %v. Run `spliced recover` after the start, which has the channels closed.", state)
	}
	return fmt.Sprintf("It has the open state %v. Splice each channel soon, which voids any commitment that the old device has signed since.", state)
}
