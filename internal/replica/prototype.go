package replica

import "github.com/rangestore/rangestore/internal/prototype"

var (
	stageHold      = prototype.GetStage("2hold")
	stageCommit    = prototype.GetStage("3replicate")
	stageApplyWait = prototype.GetStage("4applywait")
	stageApply     = prototype.GetStage("5apply")
	stageTotal     = prototype.GetStage("1leader")
	stageScheduler = prototype.GetStage("sched")
	stageLogWait   = prototype.GetStage("logwait")
	stageLogSync   = prototype.GetStage("logsync")
	stageOutbox    = prototype.GetStage("outbox")
	stageWire      = prototype.GetStage("wire")
	stageInbox     = prototype.GetStage("inbox")
	stageRound     = prototype.GetStage("round")
	stageEntry     = prototype.GetStage("entry")
	stageSend      = prototype.GetStage("6send")
	switchLazy     = prototype.GetSwitch("lazy")
	switchFollower = prototype.GetSwitch("fpermits")
	switchUrgent   = prototype.GetSwitch("urgent")
	switchRound    = prototype.GetSwitch("round_us")
	switchRounds   = prototype.GetSwitch("no_rounds")
	switchInflight = prototype.GetSwitch("inflight")
)
