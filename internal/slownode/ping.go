package slownode

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// PingInterval is the time between two pings from a storage node or gateway to a metadata node.
const PingInterval = 300 * time.Millisecond

// pingsPerPathProbe is the number of intervals after which the next metadata node gets a large probe. A controller may send
// large messages only to an operator's commands, whose stalls no node sees.
const pingsPerPathProbe = 32

var methodPing = rpc.NewMethod[pb.ClientPing, pb.Empty](216, rpc.LaneCommand)

// SendPings tells the metadata nodes at listAddresses that this node and its real calls reach them, until ctx ends.
func SendPings(ctx context.Context, client *rpc.Client, ping *pb.ClientPing, listAddresses func() []string) {
	probeIndex := rand.Uint32()
	for intervalCount := 1; clock.WaitForDuration(ctx, PingInterval) == nil; intervalCount++ {
		addresses := slices.Compact(slices.Sorted(slices.Values(listAddresses())))
		if intervalCount%pingsPerPathProbe == 0 && len(addresses) > 0 {
			probeIndex++
			client.ProbePath(addresses[probeIndex%uint32(len(addresses))])
		}
		for _, address := range addresses {
			if !client.IsStalled(address) {
				_ = methodPing.Send(client, address, ping) // The recipient measures the loss.
			}
		}
	}
}

// ServePings calls recordContact for each ping, once the sender has answered a probe: a leader has to connect to
// the storage nodes too. recordContact must not block.
func ServePings(server *rpc.Server, client *rpc.Client, recordContact func(name string, isStorageNode bool)) {
	var probedAddresses sync.Map
	methodPing.HandleAsync(server, func(ping *pb.ClientPing, payload buffer.Slice, _ rpc.Reply[*pb.Empty]) {
		if payload.Release(); ping.Address == "" {
			recordContact(ping.Name, false)
		} else if _, isInFlight := probedAddresses.LoadOrStore(ping.Address, true); !isInFlight {
			methodProbe.Start(client, ping.Address, &pb.Empty{}, buffer.Slice{}, func(_ *pb.ProbeResponse, _ buffer.Slice, err error) {
				if probedAddresses.Delete(ping.Address); err == nil {
					recordContact(ping.Name, true)
				}
			})
		}
	})
}
