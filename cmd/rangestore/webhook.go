package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"unicode/utf8"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

type webhookCommands struct {
	Add    webhookAddCommand    `cmd:"" help:"Register a target for the event notifications of a bucket, or change its URL and key."`
	List   webhookListCommand   `cmd:"" help:"List the webhooks of a bucket."`
	Remove webhookRemoveCommand `cmd:"" help:"Remove a webhook and the notification rules that name it."`
}

type webhookFlags struct {
	adminFlags `embed:""`
	Bucket     string `required:"" help:"Bucket name."`
}

// printWebhooks applies change first, unless it is nil.
func (f *webhookFlags) printWebhooks(ctx context.Context, change *pb.NotificationChange) error {
	client, err := f.connectCluster(ctx)
	if err != nil {
		return err
	}
	var bucket *pb.Bucket
	if change == nil {
		bucket, err = client.GetBucket(ctx, f.Bucket)
	} else {
		bucket, err = client.ChangeNotifications(ctx, f.Bucket, change)
	}
	if err != nil {
		return err
	}
	webhooks, err := client.ListWebhooks(ctx, bucket)
	if err != nil {
		return err
	}
	return f.printResult(webhooks, func() {
		table := newTable("WEBHOOK\tURL\tRULES\tBEHIND")
		defer table.Flush()
		for _, webhook := range webhooks {
			fmt.Fprintf(table, "%s\t%s\t%d\t%t\n", webhook.Name, webhook.URL, webhook.RuleCount, webhook.IsBehind)
		}
	})
}

type webhookAddCommand struct {
	Name           string `arg:"" help:"Name in the queue arn:rangestore:sqs::NAME:webhook."`
	webhookFlags   `embed:""`
	URL            string `required:"" name:"url" help:"HTTP or HTTPS address to which the metadata nodes post events."`
	SigningKeyFile string `required:"" type:"path" placeholder:"FILE" help:"File with the key of the HMAC in X-Rangestore-Signature."`
}

func (c *webhookAddCommand) Run(ctx context.Context) error {
	signingKey, err := os.ReadFile(c.SigningKeyFile)
	if err != nil {
		return fmt.Errorf("--signing-key-file: %w", err)
	}
	if utf8.Valid(signingKey) {
		signingKey = bytes.TrimSpace(bytes.TrimPrefix(signingKey, []byte("\uFEFF")))
	}
	webhook := &pb.Webhook{Name: c.Name, Url: c.URL, SigningKey: signingKey}
	if err := object.CheckWebhook(webhook); err != nil {
		return err
	}
	return c.printWebhooks(ctx, &pb.NotificationChange{Change: &pb.NotificationChange_AddWebhook{AddWebhook: webhook}})
}

type webhookListCommand struct {
	webhookFlags `embed:""`
}

func (c *webhookListCommand) Run(ctx context.Context) error { return c.printWebhooks(ctx, nil) }

type webhookRemoveCommand struct {
	Name         string `arg:"" help:"Webhook name."`
	webhookFlags `embed:""`
}

func (c *webhookRemoveCommand) Run(ctx context.Context) error {
	return c.printWebhooks(ctx, &pb.NotificationChange{Change: &pb.NotificationChange_RemoveWebhook{RemoveWebhook: c.Name}})
}
