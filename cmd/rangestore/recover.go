package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/admin/recovery"
)

type recoverCommand struct {
	SkipAbsentNodes       bool     `env:"-" help:"Do not wait for metadata nodes that do not answer. Their unarchived writes are lost."`
	AcceptLoss            bool     `env:"-" help:"Use the newest state that remains of an incomplete archive. All later writes are lost."`
	DestroyedStorageNodes []string `env:"-" placeholder:"ADDRESS" help:"Storage nodes that need no fence. They must never start with their witness state again."`
	adminFlags            `embed:""`
}

func (c *recoverCommand) Run(ctx context.Context) error {
	client, err := c.newClient()
	if err != nil {
		return err
	}
	result, err := recovery.RecoverRanges(ctx, client, recovery.Options{SkipsAbsentNodes: c.SkipAbsentNodes, AcceptsLoss: c.AcceptLoss,
		DestroyedAddresses: c.DestroyedStorageNodes, OnProgress: func(text string) { fmt.Fprintln(os.Stderr, text) }})
	if err != nil && len(result.Ranges) == 0 {
		return err
	}
	return errors.Join(err, c.printResult(result, func() {
		earlierCount := 0
		for _, recovered := range result.Ranges {
			if recovered.IsRebuiltEarlier {
				earlierCount++
			}
		}
		if rebuiltCount := len(result.Ranges) - earlierCount; rebuiltCount > 0 {
			fmt.Printf("Rebuilt %d ranges with %d versions.\n", rebuiltCount, result.VersionCount)
		} else if err == nil {
			fmt.Println("The cluster serves, and no range needs to be rebuilt.")
		}
		if result.UnreadableVolumeCount > 0 {
			fmt.Printf("%d volumes are unreadable; `rangestore status` has the remedy, and `rangestore verify` names their versions.\n",
				result.UnreadableVolumeCount)
		}
		if len(result.Ranges) == 0 {
			return
		} else if earlierCount > 0 {
			fmt.Printf("An earlier run has rebuilt %d ranges, and deletions were not resumed since.\n", earlierCount)
		}
		fmt.Print("These changes may be lost:\n\n")
		printLosses(result.Ranges)
		for _, finding := range result.Findings {
			fmt.Println("Reconciled: " + finding)
		}
		if result.RelinkedChunkCount > 0 {
			fmt.Printf("Reconciled: %d chunks had been re-encoded, and are read from their new volumes again\n", result.RelinkedChunkCount)
		}
		if err == nil {
			printNextSteps(result)
		}
	}))
}

// printLosses has a row for each bucket, with the earliest time of its ranges.
func printLosses(ranges []recovery.RecoveredRange) {
	byContent, defects := map[string][]recovery.RecoveredRange{}, []string{}
	for _, recovered := range ranges {
		if recovered.Buckets == nil {
			recovered.Buckets = []string{"(objects of unknown buckets)"}
		}
		contents := map[string][]string{"system": {"(buckets, keys, settings)"}, "volume": {"(volumes)"}, "object": recovered.Buckets}
		for _, content := range contents[recovered.Space] {
			byContent[content] = append(byContent[content], recovered)
		}
		for _, defect := range recovered.AcceptedDefects {
			defects = append(defects, fmt.Sprintf("Accepted loss from %s to %s: %s\n", recovered.StartKey, recovered.EndKey, defect))
		}
	}
	table := newTable("BUCKET\tRANGES\tCHANGES SINCE\tLOG ENTRIES KNOWN TO BE LOST\tUNPROVEN")
	for _, content := range slices.Sorted(maps.Keys(byContent)) {
		since, lostCount, unprovenCount := byContent[content][0].CompleteUntil, uint64(0), uint64(0)
		for _, recovered := range byContent[content] {
			lostCount, unprovenCount = lostCount+recovered.LostEntryCount, unprovenCount+recovered.UnprovenEntryCount
			if recovered.CompleteUntil.Before(since) {
				since = recovered.CompleteUntil
			}
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%d\t%d\n", content, len(byContent[content]), recovery.FormatArchiveTime(since), lostCount, unprovenCount)
	}
	table.Flush()
	fmt.Println(strings.Join(defects, ""))
}

func printNextSteps(result recovery.Result) {
	steps := []string{
		"Run `rangestore verify BUCKET` for these buckets.",
		"Repeat the backups, lock extensions and legal holds since those times.",
		"Run `rangestore range resume-deletions`. Until then the rebuilt ranges delete no version.",
	}
	if result.Ranges[0].Space == "system" {
		steps = slices.Insert(steps, 0, "Repeat the changes of keys, grants, buckets, settings and node states since that time. "+
			"An acknowledged revocation of a key stays in force, unless its archive was lost or the metadata had two histories.")
	}
	if len(result.AbsentMembers) > 0 {
		steps = append(steps, "Start or decommission the nodes at "+strings.Join(result.AbsentMembers, ", ")+".")
	}
	fmt.Println("The cluster serves again. Next steps:")
	for index, step := range steps {
		fmt.Printf("%d. %s\n", index+1, step)
	}
}
