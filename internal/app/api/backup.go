package api

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	pb "harborlane.example/spliced/proto/spliced/v1"
)

// backupChunk is well within the 4 MiB that gRPC's clients accept by default.
const backupChunk = 512 << 10

func (s *service) Backup(ctx context.Context, _ *pb.BackupRequest, stream *connect.ServerStream[pb.BackupResponse]) error {
	if !s.local {
		if err := s.node.ReviewWebhooks(ctx, each(s.issuers, (*issuer).id)); err != nil {
			return err
		}
	}
	return s.node.Backup(ctx, backupStream{stream})
}

type backupStream struct {
	*connect.ServerStream[pb.BackupResponse]
}

func (s backupStream) Write(data []byte) (sent int, err error) {
	for chunk := range slices.Chunk(data, backupChunk) {
		if err := s.Send(&pb.BackupResponse{Data: chunk}); err != nil {
			return sent, err
		}
		sent += len(chunk)
	}
	return sent, nil
}
