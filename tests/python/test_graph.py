import uuid

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from neighbours import BASE, QUERIES
from oracle import make_table
from sklearn.cluster import DBSCAN
from sklearn.manifold import Isomap
from sklearn.neighbors import KNeighborsClassifier, KNeighborsTransformer

import nearjoin

# A chain of three, a lone row, and two copies.
POINTS = np.array([[2.0], [50], [0], [9], [1], [9]])
NEAR = {"metric": "l2", "max_distance": 1}


@pytest.mark.parametrize("options", [{}, {"exclude_self": True, "keep_unmatched": True}])
def test_groups_follow_chains(options):
    groups = nearjoin.join(POINTS, POINTS, **NEAR, **options).groups()
    assert groups.to_pydict() == {"id": [0, 2, 4, 3, 5], "group": [0, 0, 0, 3, 3]}


@pytest.mark.parametrize("threshold", [{"max_distance": 1}, {"where": "score <= 1"}])
def test_no_group_is_split_in_silence(caplog, threshold):
    copies = np.ones((22, 1))
    with pytest.raises(nearjoin.UsageError, match="and k was not given"):
        nearjoin.join(copies, copies, metric="l2", **threshold)
    nearjoin.join(copies, copies, k=22, metric="l2", **threshold).groups()
    assert nearjoin.join(copies, copies, k="all", metric="l2", **threshold).to_arrow().num_rows == 22 * 22
    assert "cut off" not in caplog.text
    nearjoin.join(copies, copies, k=20, metric="l2", **threshold).groups()
    assert "22 queries were cut off" in caplog.text


def test_groups_of_new_rows_and_old_ones():
    rows = make_table(POINTS, id=list("fedcba"))
    groups = nearjoin.join(rows.slice(4), rows, **NEAR).groups()
    assert groups.to_pydict() == {"id": list("acbdf"), "group": list("aabbb")}


def test_uuids_serve_as_ids_in_every_form():
    ids = [uuid.UUID(int=number) for number in range(len(POINTS))]
    rows = make_table(POINTS, pa.array([each.bytes for each in ids], pa.uuid()))
    result, numbered = (nearjoin.join(table, table, **NEAR) for table in (rows, POINTS))
    assert result.groups()["group"].to_pylist() == [ids[row] for row in (0, 0, 0, 3, 3)]
    assert list(result.to_numpy().query_ids) == [each.bytes for each in ids]
    graph = result.to_scipy(query_ids=ids, base_ids=rows["id"])
    np.testing.assert_array_equal(graph.toarray(), numbered.to_scipy().toarray())


def test_rows_that_were_left_out_keep_their_place_in_the_graph(tmp_path):
    rows = make_table(np.vstack([POINTS, [np.nan]]))
    assert nearjoin.join(rows, rows, invalid="skip").to_scipy().shape == (7, 7)
    assert nearjoin.join(POINTS, rows, base_where="id < 3").to_scipy().shape == (6, 7)
    pq.write_table(rows, tmp_path / "rows")
    for options in ({"base_where": "id < 3"}, {"invalid": "skip"}):
        with pytest.raises(nearjoin.UsageError, match="pass base_ids"):
            nearjoin.join(POINTS, tmp_path / "rows", **options).to_scipy()


def test_no_duplicates_give_no_groups():
    result = nearjoin.join(QUERIES, QUERIES, exclude_self=True, min_score=0.99)
    assert result.groups().to_pydict() == {"id": [], "group": []}
    assert result.to_scipy().shape == (len(QUERIES), len(QUERIES))


def test_row_numbers_of_two_tables_make_no_groups():
    with pytest.raises(nearjoin.UsageError, match="two tables"):
        nearjoin.join(QUERIES, BASE).groups()


@pytest.mark.parametrize("metric", ["cosine", "l2"])
def test_the_graph_is_scikit_learns_own(metric):
    theirs = KNeighborsTransformer(n_neighbors=9, metric=metric).fit(BASE.astype(float))
    for queries in (QUERIES, BASE):
        graph, expected = (
            nearjoin.join(queries, BASE, 10, metric=metric).to_scipy(),
            theirs.transform(queries),
        )
        assert graph.shape == expected.shape
        np.testing.assert_array_equal(graph.indptr, expected.indptr)
        np.testing.assert_array_equal(graph.indices, expected.indices)
        np.testing.assert_allclose(graph.data, expected.data, atol=1e-6)


@pytest.mark.filterwarnings("error::sklearn.exceptions.EfficiencyWarning")
def test_scikit_learn_takes_the_graph():
    labels = np.arange(len(BASE)) % 3
    fitted, asked = (nearjoin.join(rows, BASE, 8, metric="l2").to_scipy() for rows in (BASE, QUERIES))
    np.testing.assert_array_equal(
        KNeighborsClassifier(metric="precomputed").fit(fitted, labels).predict(asked),
        KNeighborsClassifier().fit(BASE, labels).predict(QUERIES),
    )
    np.testing.assert_allclose(
        Isomap(n_neighbors=7, metric="precomputed").fit(fitted).dist_matrix_,
        Isomap(n_neighbors=7).fit(BASE.astype(float)).dist_matrix_,
    )
    near = nearjoin.join(POINTS, POINTS, **NEAR).to_scipy()
    assert DBSCAN(1, min_samples=2, metric="precomputed").fit_predict(near).tolist() == [0, -1, 0, 1, 0, 1]


def test_a_symmetric_graph_keeps_the_zeros_between_copies():
    graph = nearjoin.join(POINTS, POINTS, 1, metric="l2", exclude_self=True).to_scipy(symmetric=True)
    one_way = {(0, 4): 1, (1, 3): 41, (2, 4): 1, (3, 5): 0}
    assert dict(graph.todok()) == one_way | {pair[::-1]: value for pair, value in one_way.items()}


def test_other_ids_need_an_order():
    names = [f"item {row}" for row in range(len(BASE))]
    result = nearjoin.join(make_table(QUERIES, id=np.arange(len(QUERIES)) + 1), make_table(BASE, id=names), 3)
    query_ids = range(1, len(QUERIES) + 1)
    for ids in (
        {"base_ids": names},
        {"query_ids": query_ids},
        {"query_ids": query_ids, "base_ids": names * 2},
    ):
        with pytest.raises(nearjoin.UsageError, match=r"pass \w+_ids"):
            result.to_scipy(**ids)
    graph = result.to_scipy(query_ids=query_ids, base_ids=names[::-1])
    np.testing.assert_array_equal(
        graph.toarray()[:, ::-1], nearjoin.join(QUERIES, BASE, 3).to_scipy().toarray()
    )


def test_dot_products_are_scores_only():
    result = nearjoin.join(POINTS, POINTS, len(POINTS), metric="dot")
    with pytest.raises(nearjoin.UsageError, match="not a distance"):
        result.to_scipy()
    np.testing.assert_array_equal(result.to_scipy("score").toarray(), POINTS @ POINTS.T)


def test_categorical_ids_give_the_order():
    ids = pa.array(["b", "c", "a"]).dictionary_encode()
    rows = pa.table({"id": ids, "vector": [[0.0], [1.0], [3.0]]})
    matrix = nearjoin.join(rows, rows, metric="l2").to_scipy(query_ids=ids.to_pandas(), base_ids=ids)
    assert matrix.toarray().tolist() == [[0, 1, 3], [1, 0, 2], [3, 2, 0]]
