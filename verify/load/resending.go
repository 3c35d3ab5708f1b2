// Writes with request ids, which are sent again until they are answered.

package load

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"blindlog/verify/history"
)

const (
	// A try is given up soon, so that the next often overtakes it.
	tryTimeout = 2 * time.Second
	pauseMax   = time.Second
	// Once the load is stopped, its last writes have this long to be answered.
	lastWritesPatience = time.Minute
)

// resend tries one server after another, and returns the last that it tried. The history gets one
// operation for all the tries, so a write that is applied twice breaks it.
func (l *Load) resend(stopped context.Context, server int, request history.Request) (int, history.Answer, error) {
	l.resending.Add(1)
	defer l.resending.Add(-1)
	ctx, giveUp := context.WithCancel(metadata.AppendToOutgoingContext(context.Background(), "blindlog-request-id", rand.Text()))
	defer giveUp()
	defer context.AfterFunc(stopped, func() { time.AfterFunc(lastWritesPatience, giveUp) })()
	for pause := pauseAfterFailure; ; pause = min(2*pause, pauseMax) {
		try, cancel := context.WithTimeout(ctx, tryTimeout)
		answer, err := send(try, l.servers[server], request)
		cancel()
		switch {
		case err == nil:
			return server, answer, nil
		case status.Code(err) == codes.AlreadyExists:
			return server, withoutItsRecords(err), err
		case ctx.Err() != nil:
			l.unanswered.Add(1)
			return server, history.Answer{Outcome: history.Unknown}, err
		}
		time.Sleep(pause)
		server = (server + 1) % len(l.servers)
	}
}

// withoutItsRecords reads what is still known of a write whose first answer has left the history.
func withoutItsRecords(err error) history.Answer {
	answer := history.Answer{Outcome: history.Done}
	var succeeded bool
	_, facts, _ := strings.Cut(err.Error(), "already carried out ")
	if _, unreadable := fmt.Sscanf(facts, "(revision %d, succeeded %t)", &answer.Revision, &succeeded); unreadable != nil {
		answer.Garbled = fmt.Sprintf("the error %q", err)
	}
	answer.GuardFailed = !succeeded
	return answer
}

// IsCrowded holds new requests back, unless they have an Interval. Without ids each ends after requestTimeout,
// which bounds them. Writes that never give up need that bound too, or an overload would feed on itself.
func (l *Load) IsCrowded() bool {
	return l.resending.Load() >= int64(l.senders)*int64(requestTimeout/senderPatience)
}

// HasIDs says whether writes are sent again.
func (l *Load) HasIDs() bool { return l.ids }

// Unanswered is how many writes with ids were left without an outcome. It is complete only after Stop.
func (l *Load) Unanswered() int { return int(l.unanswered.Load()) }
