package api

import (
	"context"
	"encoding/hex"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/keeper/shipping"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (s *service) GetRecovery(ctx context.Context, _ *pb.GetRecoveryRequest) (*pb.GetRecoveryResponse, error) {
	r, err := s.node.Recovery(ctx)
	if err != nil {
		return nil, err
	}
	return &pb.GetRecoveryResponse{Recovery: s.recoveryView(r)}, nil
}

func (s *service) Recover(ctx context.Context, request *pb.RecoverRequest) (*pb.RecoverResponse, error) {
	r, err := s.node.Recover(ctx, &op.Recover{RetriesEnded: request.RetriesEnded})
	if err != nil {
		return nil, err
	}
	return &pb.RecoverResponse{Recovery: s.recoveryView(r)}, nil
}

func (s *service) recoveryView(r *op.Recovery) *pb.Recovery {
	return &pb.Recovery{
		Needed: r.Halted, StaleChannels: int32(r.Channels), StaleBalanceSat: int64(r.Balance), AwaitsRetries: r.AwaitsRetries, Vault: vaultView(s.node.VaultStatus()),
	}
}

var vaultStatuses = map[shipping.State]pb.VaultStatus{
	shipping.Connecting: pb.VaultStatus_VAULT_STATUS_CONNECTING, shipping.Attached: pb.VaultStatus_VAULT_STATUS_ATTACHED,
	shipping.Detached: pb.VaultStatus_VAULT_STATUS_DETACHED, shipping.Superseded: pb.VaultStatus_VAULT_STATUS_SUPERSEDED,
}

func vaultView(v node.VaultStatus) *pb.Vault {
	if v.Address == "" {
		return nil
	}
	return &pb.Vault{
		Address: v.Address, Status: vaultStatuses[v.State], Protected: v.Protected, Sealed: v.Sealed, AwaitsHub: v.AwaitsHub,
		Alarm: text(v.Alarm()), WalletKey: hex.EncodeToString(v.Key[:]),
	}
}
