package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/quayside/tidemark/client"
)

const maxMessageBytes = 2000

// sayAs adds a message to a buyer's chat, which is a stream. It is causal, so an answer never precedes its question.
func sayAs(role string) api {
	return func(session *client.Session, r *http.Request) (any, error) {
		text, err := io.ReadAll(io.LimitReader(r.Body, maxMessageBytes+1))
		if err != nil || len(text) == 0 || len(text) > maxMessageBytes {
			return nil, refusal(fmt.Sprintf("A message must have from 1 to %d bytes.", maxMessageBytes))
		}
		// The inbox comes first, so that a crash cannot leave a message where the seller would never look.
		chat := client.Scored{Member: buyerOf(r), Score: float64(time.Now().UnixMilli())}
		if _, err := session.ZAdd(r.Context(), client.Causal, "inbox", chat); err != nil {
			return nil, err
		}
		message := map[string]string{"from": role, "text": string(text)}
		return session.XAdd(r.Context(), client.Causal, "chat:"+buyerOf(r), message)
	}
}

func listChats(session *client.Session, r *http.Request) (any, error) {
	return session.ZRevRange(r.Context(), client.Causal, "inbox", 0, 49)
}

// followChat sends each message once, as server-sent events, even one that arrives late from across a cut.
func followChat(w http.ResponseWriter, r *http.Request) {
	// The page's view already says if something is missing. An error only ends the response.
	_, _ = client.StreamingSessionFrom(r.Context()).Partial(func(session *client.Session) error {
		return sendMessages(w, r, session)
	})
}

func sendMessages(w http.ResponseWriter, r *http.Request, session *client.Session) error {
	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("Cache-Control", "no-store")
	cursor := r.Header.Get("Last-Event-ID")
	for batch, err := range session.Follow(r.Context(), client.Causal, "chat:"+buyerOf(r), cursor) {
		if errors.Is(err, client.ErrLostPlace) {
			// The page drops the messages that it shows. The browser then comes back with this id, and gets them all afresh.
			fmt.Fprint(w, "id: 0\nevent: lostplace\ndata: {}\n\n")
			return err
		}
		if err != nil {
			return err // the browser comes back by itself, with the last id that it got
		}
		// It is too late to set cookies, so the token goes in the event. The page sends it with its next message.
		event := map[string]any{"messages": batch.Entries, "token": session.Token()}
		fmt.Fprintf(w, "id: %s\ndata: %s\n\n", batch.Cursor, encode(event))
		http.NewResponseController(w).Flush()
	}
	return nil
}
