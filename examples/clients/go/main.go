// Saves a FHIR resource and updates it conditionally, with etcd's own client.
//
// FHIR's versionId is the record's mod_revision, and its If-Match header is a transaction.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"blindlog/example/keepers"
)

// Allergy is the part of FHIR's AllergyIntolerance that this example needs.
type Allergy struct {
	ResourceType string            `json:"resourceType"`
	ID           string            `json:"id"`
	Patient      map[string]string `json:"patient"`
	Code         map[string]string `json:"code"`
	Criticality  string            `json:"criticality"`
}

var errConflict = errors.New("someone else has changed the resource")

func main() {
	client := must(keepers.Connect())
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	allergy := Allergy{
		ResourceType: "AllergyIntolerance",
		ID:           fmt.Sprint(time.Now().UnixMilli()),
		Patient:      map[string]string{"reference": "Patient/7"},
		Code:         map[string]string{"text": "penicillin"},
		Criticality:  "unable-to-assess",
	}
	key := "patient/7/AllergyIntolerance." + allergy.ID
	first := must(save(ctx, client, key, allergy, 0))
	fmt.Println("created as version", first)

	// Two clinicians have both opened the first version.
	allergy.Criticality = "high"
	second := must(save(ctx, client, key, allergy, first))
	fmt.Println("updated to version", second)

	allergy.Criticality = "low"
	_, err := save(ctx, client, key, allergy, first)
	fmt.Println("the other update:", err)

	stored := must(client.Get(ctx, key)).Kvs[0]
	fmt.Printf("version %d is %s\n", stored.ModRevision, stored.Value)
	if !errors.Is(err, errConflict) || stored.ModRevision != second {
		log.Fatal("an update was lost")
	}
}

// save writes the resource if it is still at version ifMatch, or absent if that is 0, and returns
// the new version. Thanks to its request id, a retry is never taken for someone else's change.
func save(ctx context.Context, kv clientv3.KV, key string, resource any, ifMatch int64) (int64, error) {
	response, err := kv.Txn(ctx).
		If(clientv3.Compare(clientv3.ModRevision(key), "=", ifMatch)).
		Then(clientv3.OpPut(key, string(must(json.Marshal(resource))))).
		Commit()
	if err != nil {
		return 0, err
	}
	if !response.Succeeded {
		return 0, errConflict
	}
	return response.Header.Revision, nil
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
