package rpc

import "github.com/rangestore/rangestore/internal/pb"

// Methods of metadata nodes. IDs from 100 belong to methods that are private to one package.
var (
	ExecuteRange = NewMethod[pb.RangeRequest, pb.RangeResponse](1, LaneCommand)
	// ExecuteCommands has partial responses. It requires cluster version 3.
	ExecuteCommands = NewMethod[pb.CommandBatch, pb.CommandResults](40, LaneCommand)
	// GetTerm requires cluster version 6.
	GetTerm     = NewMethod[pb.TermRequest, pb.TermResponse](41, LaneCommand)
	ChangeRange = NewMethod[pb.ChangeRangeRequest, pb.RangeLocation](2, LaneBackground)
	// ManageStore with an empty request only returns the identity.
	ManageStore = NewMethod[pb.StoreRequest, pb.StoreIdentity](3, LaneBackground)
	// AcceptReplicas is an operator's command. A node of cluster version 2 refuses it as unknown.
	AcceptReplicas = NewMethod[pb.AcceptReplicasRequest, pb.AcceptReplicasResponse](11, LaneBackground)
)

// Methods of storage nodes.
var (
	OpenMember = NewMethod[pb.OpenMemberRequest, pb.Empty](20, LaneCommand)
	// SealMember answers once no client write is in progress and none can follow.
	SealMember = NewMethod[pb.MemberID, pb.MemberInfo](21, LaneCommand)
	GetMember  = NewMethod[pb.MemberID, pb.MemberInfo](22, LaneBackground)
	// DropMember removes a member with all its shards.
	DropMember   = NewMethod[pb.MemberID, pb.Empty](23, LaneBackground)
	ListMembers  = NewMethod[pb.ListMembersRequest, pb.ListMembersResponse](24, LaneBackground)
	WriteShard   = NewMethod[pb.WriteShardRequest, pb.Empty](25, LaneShard)
	ReadShard    = NewMethod[pb.ReadShardRequest, pb.Empty](26, LaneShard)
	DeleteShards = NewMethod[pb.DeleteShardsRequest, pb.Empty](27, LaneBackground)
	ListShards   = NewMethod[pb.ListShardsRequest, pb.ListShardsResponse](28, LaneBackground)
	// FindShards is refused as unknown by a node that supports only cluster version 4.
	FindShards = NewMethod[pb.FindShardsRequest, pb.FindShardsResponse](152, LaneBackground)
	// DescribeStorage needs neither a cluster ID nor a controller, and waits for no disk. A node of cluster version 2 refuses it as unknown.
	DescribeStorage = NewMethod[pb.Empty, pb.StorageDescription](29, LaneCommand)
)
