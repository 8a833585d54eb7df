package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"github.com/rangestore/rangestore/internal/admin"
)

const rollbackProgressInterval = 2 * time.Second

type bucketRollbackCommand struct {
	bucketArgument          `embed:""`
	adminFlags              `embed:""`
	To                      string `required:"" xor:"time" placeholder:"TIME" help:"Time by this host's clock, with its zone, such as 2030-01-31T22:00:00Z. It must follow the last stop of the cluster and the last step of its time."`
	ClusterTime             string `required:"" xor:"time" placeholder:"TIME" help:"Instead of --to: a time that the cluster showed, such as a LastModified."`
	Period                  uint16 `placeholder:"NUMBER" help:"The period of a --cluster-time that has occurred twice. A refusal lists the periods."`
	Prefix                  string `type:"verbatim" help:"Change only the keys with this prefix."`
	DryRun                  bool   `help:"Report what would change."`
	Yes                     bool   `help:"Do not ask for confirmation."`
	AcceptIncompleteHistory bool   `help:"Allow a time at which deleted versions have left no trace, so that older ones may be chosen."`
	AcceptUncertainTime     bool   `help:"Give a key that changed at that time the last state that had certainly been committed."`
}

func parseTimeFlag(flag, text string) (time.Time, error) {
	parsed, err := time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(text), " ", "T", 1))
	if err != nil {
		return parsed, fmt.Errorf("%s is %q, expected a time with its zone, such as 2030-01-31T22:00:00Z or 2030-01-31T23:00:00+01:00",
			flag, text)
	}
	return parsed, nil
}

func describeRollback(result admin.Rollback) string {
	description := fmt.Sprintf("%d keys scanned, %d restored, %d given a delete marker, %d lost",
		result.ScannedKeyCount, result.RestoredCount, result.DeletedCount, result.LostCount)
	if result.UncertainCount > 0 {
		description += fmt.Sprintf(", %d uncertain", result.UncertainCount)
	}
	return description
}

func (c *bucketRollbackCommand) Run(ctx context.Context) error {
	flag, text := "--to", c.To
	if c.ClusterTime != "" {
		flag, text = "--cluster-time", c.ClusterTime
	} else if c.Period != 0 {
		return errors.New("--period needs --cluster-time instead of --to")
	}
	rollbackTime, err := parseTimeFlag(flag, text)
	if err != nil {
		return err
	}
	needsConfirmation := !c.DryRun && !c.Yes
	if needsConfirmation && !term.IsTerminal(int(os.Stdin.Fd())) {
		return errors.New("standard input is not a terminal: pass --dry-run or --yes")
	}
	client, err := c.connectCluster(ctx)
	if err != nil {
		return err
	}
	printedAt := time.Now()
	options := admin.RollbackOptions{
		Bucket: c.Bucket, Prefix: c.Prefix, Time: rollbackTime, IsDryRun: c.DryRun, AcceptsIncompleteHistory: c.AcceptIncompleteHistory,
		IsClusterTime: c.ClusterTime != "", PeriodNumber: int(c.Period),
		AcceptsUncertainTime: c.AcceptUncertainTime,
		OnUncertainKey:       func(key string) { fmt.Fprintf(os.Stderr, "uncertain: %q\n", key) },
		OnLostKey:            func(key string) { fmt.Fprintf(os.Stderr, "lost: %q\n", key) },
		OnProgress: func(progress admin.Rollback) {
			if time.Since(printedAt) >= rollbackProgressInterval {
				printedAt = time.Now()
				fmt.Fprintln(os.Stderr, describeRollback(progress))
			}
		},
	}
	if needsConfirmation {
		if err := confirmRollback(ctx, client, options); err != nil {
			return err
		}
	}
	result, err := client.RollBackBucket(ctx, options)
	if err != nil && result.RestoredCount+result.DeletedCount > 0 && !c.DryRun {
		return fmt.Errorf("%s; run the same command to resume: %w", describeRollback(result), err)
	} else if err != nil {
		return err
	}
	err = c.printResult(result, func() {
		if c.DryRun {
			fmt.Print("Dry run: ")
		}
		fmt.Println(describeRollback(result))
	})
	if result.LostCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d keys stay as they are, because their version of that time has been deleted", result.LostCount))
	}
	if result.UncertainCount > 0 {
		err = errors.Join(err, fmt.Errorf("%d keys stay as they are, because they changed too close to that time, or the cluster time differs from this host's clock: "+
			"choose another time, or pass --cluster-time or --accept-uncertain-time", result.UncertainCount))
	}
	return err
}

func confirmRollback(ctx context.Context, client *admin.Client, options admin.RollbackOptions) error {
	options.IsDryRun = true
	plan, err := client.RollBackBucket(ctx, options)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Dry run: %s\nRoll back %s? [y/N] ", describeRollback(plan), options.Bucket)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(answer))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("nothing was changed")
}
