package kubernetes

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"sigs.k8s.io/yaml"

	"blindlog/verify/cluster"
)

// A real API server checks each object, and refuses unknown fields. It runs no pod.
func TestAnAPIServerTakesTheManifests(t *testing.T) {
	if _, err := exec.LookPath("kube-apiserver"); err != nil {
		t.Skip("needs kube-apiserver or micromamba on the PATH")
	}
	s := startAPIServer(t, cluster.ForTest(t, cluster.Options{AsInit: true}))
	s.insist("GET", "/api/v1/namespaces/default", "", http.StatusOK)
	create := func(object string) (status int, answer []byte) {
		body, err := yaml.YAMLToJSONStrict([]byte(object))
		must(t, err)
		path := namespace + "services"
		if strings.Contains(object, "kind: StatefulSet") {
			path = "/apis/apps/v1/namespaces/default/statefulsets"
		}
		response := s.insist("POST", path+"?fieldValidation=Strict&dryRun=All", string(body),
			http.StatusCreated, http.StatusBadRequest, http.StatusUnprocessableEntity)
		answer, err = io.ReadAll(response.Body)
		must(t, err)
		return response.StatusCode, answer
	}
	for _, file := range []string{"keeper.yaml", "acceptor.yaml"} {
		text, err := os.ReadFile(filepath.Join("../../packaging/kubernetes", file))
		must(t, err)
		for object := range strings.SplitSeq(string(text), "\n---\n") {
			if status, answer := create(object); status != http.StatusCreated {
				t.Errorf("%s: %s", file, answer)
			}
			if status, _ := create(strings.Replace(object, "ports:", "port:", 1)); status == http.StatusCreated {
				t.Errorf("%s was taken with a misspelt field", file)
			}
		}
	}
}
